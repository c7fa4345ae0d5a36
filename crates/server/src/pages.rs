//! The web pages and the API schema, embedded in the binary.

use axum::Router;
use axum::http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::routing::get;

pub const OPENAPI_DOCUMENT: &str = include_str!("../openapi.json");

const HTML: &str = "text/html; charset=utf-8";
const JAVASCRIPT: &str = "text/javascript; charset=utf-8";

/// Forbids remote assets, inline scripts and framing.
const POLICY: &str = "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

/// (path, content type, content).
const ASSETS: [(&str, &str, &str); 6] = [
    ("/", HTML, include_str!("../web/cluster.html")),
    ("/chat", HTML, include_str!("../web/chat.html")),
    ("/cluster.js", JAVASCRIPT, include_str!("../web/cluster.js")),
    ("/chat.js", JAVASCRIPT, include_str!("../web/chat.js")),
    ("/style.css", "text/css; charset=utf-8", include_str!("../web/style.css")),
    ("/openapi.json", "application/json", OPENAPI_DOCUMENT),
];

pub fn create_page_routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    ASSETS.into_iter().fold(Router::new(), |router, (path, content_type, content)| {
        router.route(path, get(([(CONTENT_TYPE, content_type), (CONTENT_SECURITY_POLICY, POLICY)], content)))
    })
}
