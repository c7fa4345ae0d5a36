//! The web pages and the API schema, embedded in the binary.

use axum::http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::http::request::Parts;
use axum::routing::get;
use axum::{Json, Router};

use crate::NodeOrigin;
use crate::access::{Caller, get_identifier};
use crate::error::ApiError;

pub const OPENAPI_DOCUMENT: &str = include_str!("../../openapi.json");

const GROUP_ID_PATH: &str = "/group.json";
const HTML: &str = "text/html; charset=utf-8";
const JAVASCRIPT: &str = "text/javascript; charset=utf-8";

/// Forbids remote assets, inline scripts and framing.
const POLICY: &str = "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

/// (path, content type, content).
const ASSETS: [(&str, &str, &str); 11] = [
    ("/", HTML, include_str!("../../web/cluster.html")),
    ("/chat", HTML, include_str!("../../web/chat.html")),
    ("/cluster.js", JAVASCRIPT, include_str!("../../web/cluster.js")),
    ("/chat.js", JAVASCRIPT, include_str!("../../web/chat.js")),
    ("/dom.js", JAVASCRIPT, include_str!("../../web/dom.js")),
    ("/images.js", JAVASCRIPT, include_str!("../../web/images.js")),
    ("/markdown.js", JAVASCRIPT, include_str!("../../web/markdown.js")),
    ("/reply.js", JAVASCRIPT, include_str!("../../web/reply.js")),
    ("/nodes.js", JAVASCRIPT, include_str!("../../web/nodes.js")),
    ("/style.css", "text/css; charset=utf-8", include_str!("../../web/style.css")),
    ("/openapi.json", "application/json", OPENAPI_DOCUMENT),
];

/// The pages hold no data, so they need no key. They ask for one.
pub fn is_public_page(path: &str) -> bool {
    path == GROUP_ID_PATH
        || ASSETS.iter().any(|&(asset_path, content_type, _)| asset_path == path && content_type.starts_with("text/"))
}

/// By this name, the pages tell a user's rotated key from another user's key.
async fn get_owner_name(parts: Parts) -> Result<Json<String>, ApiError> {
    Ok(Json(Caller::from_parts(&parts)?.get_key_name()))
}

/// A page of version 0.5.0 saved only its key, which may have been revoked since.
async fn compare_key_owners(parts: Parts) -> Result<Json<bool>, ApiError> {
    let (caller, previous_key) = (Caller::from_parts(&parts)?, get_identifier(&parts.headers, "x-previous-key")?);
    Ok(Json(previous_key.is_some_and(|key| caller.has_same_key_name(&key))))
}

/// The pages may connect to `peers`, and read their list from `/peers.json`.
pub fn create_page_routes<S: Clone + Send + Sync + 'static>(peers: &[NodeOrigin], group_id: &str) -> Router<S> {
    let policy = peers.iter().fold(format!("{POLICY}; connect-src 'self'"), |policy, peer| policy + " " + &peer.url);
    let router = Router::new()
        .route("/peers.json", get(Json(peers.to_vec())))
        .route("/owner.json", get(get_owner_name))
        .route("/same-owner.json", get(compare_key_owners))
        .route(GROUP_ID_PATH, get(Json(group_id.to_owned())));
    ASSETS.into_iter().fold(router, |router, (path, content_type, content)| {
        router.route(
            path,
            get(([(CONTENT_TYPE, content_type.to_owned()), (CONTENT_SECURITY_POLICY, policy.clone())], content)),
        )
    })
}
