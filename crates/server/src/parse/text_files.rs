//! Reads the attached files that are plain text.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use data_url::DataUrl;
use data_url::mime::Mime;
use encoding_rs::{Encoding, UTF_8};

/// These types are never text, even if their bytes are valid UTF-8.
const BINARY_TYPES: [&str; 3] = ["image", "audio", "video"];
const PDF_SIGNATURE: &str = "%PDF-";

/// `data` is a `data:` URL, or base64 with the `media_type`. Returns `None` unless it is text in its charset, by default UTF-8.
pub fn decode_text_file(data: &str, media_type: Option<&str>) -> Option<String> {
    let (bytes, media_type) = match DataUrl::process(data) {
        Ok(url) => (url.decode_to_vec().ok()?.0, Some(url.mime_type().clone())),
        Err(_) => (BASE64_STANDARD.decode(data.trim()).ok()?, media_type.and_then(|name| name.parse::<Mime>().ok())),
    };
    if media_type.as_ref().is_some_and(|mime| BINARY_TYPES.contains(&&*mime.type_) || mime.subtype == "pdf") {
        return None;
    }
    // A URL without a type implies this charset, whatever its bytes are.
    let charset = media_type.as_ref().and_then(|mime| mime.get_parameter("charset")).filter(|&name| name != "US-ASCII");
    let encoding = charset.map_or(Some(UTF_8), |name| Encoding::for_label(name.as_bytes()))?;
    let (text, _, has_errors) = encoding.decode(&bytes);
    (!has_errors && !text.contains('\0') && !text.starts_with(PDF_SIGNATURE)).then(|| text.replace("\r\n", "\n"))
}
