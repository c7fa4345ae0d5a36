//! Reads the headers of inline images. A node never fetches a URL.
//!
//! An image part is first *pending*: it keeps the client's part and its path. Once the whole conversation is converted,
//! `resolve_images` makes it an `InlineImage`, a note or an error.

use caldera_text::{IMAGE_PART_TYPE, ImagePart, TextModel};
use caldera_vision::{EncoderConfig, ImageError, ImageFile, ImageLayout, MAX_IMAGE_COUNT};
use data_url::{DataUrl, forgiving_base64};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::content::{OMITTED_ATTACHMENT_TEXT, Omission, create_text_part};
use super::fields::normalize_name;
use crate::error::ApiError;

/// Replaces an image that a model with an encoder does not get.
pub const OMITTED_IMAGE_TEXT: &str = "[An image was omitted.]";
/// Bounds the time that decoding takes. It admits 25 A4 pages at 600 dpi.
const MAX_CALL_PIXEL_COUNT: u64 = 900_000_000;
/// Where OpenAI's and Anthropic's APIs, MCP, Ollama and LangChain put the data.
const DATA_POINTERS: [&str; 7] =
    ["/image_url/url", "/image_url", "/source/data", "/source/url", "/data", "/base64", "/url"];

/// An accepted image, in the form that a stored conversation keeps.
#[derive(Serialize, Deserialize)]
pub struct InlineImage<'a> {
    #[serde(flatten)]
    pub image: ImagePart,
    /// A `data:` URL or base64.
    pub data: &'a str,
    /// `Some` in the newest input, where a failure is an error. Elsewhere the image becomes a note.
    pub required_path: Option<&'a str>,
    /// The memory that decoding and resizing take.
    pub work_byte_count: usize,
}

pub fn create_pending_image(source: Value, path: &str, omission: Omission) -> Value {
    // `text` stands for the image where only texts are read.
    let mut part = json!({"type": IMAGE_PART_TYPE, "text": OMITTED_ATTACHMENT_TEXT, "path": path});
    (part["is_required"], part["source"]) = ((omission == Omission::Nothing).into(), source);
    part
}

/// Returns the image parts of `messages`, each with whether its role may have images.
fn list_image_parts(messages: &mut [Value]) -> impl Iterator<Item = (bool, &mut Value)> {
    messages.iter_mut().flat_map(|message| {
        let is_input = message["role"] == "user" || message["role"] == "tool";
        let parts = message.get_mut("content").and_then(Value::as_array_mut).into_iter().flatten();
        parts.filter(|part| part["type"] == IMAGE_PART_TYPE).map(move |part| (is_input, part))
    })
}

/// Returns the accepted images of `messages`.
pub fn list_inline_images(messages: &[Value]) -> impl Iterator<Item = InlineImage<'_>> {
    let parts = messages.iter().filter_map(|message| message["content"].as_array()).flatten();
    parts.filter(|part| part["type"] == IMAGE_PART_TYPE).filter_map(|part| InlineImage::deserialize(part).ok())
}

/// Returns the memory that preparing the images of `messages` takes, one after another.
pub fn estimate_image_bytes(messages: &[Value]) -> usize {
    list_inline_images(messages).map(|image| image.work_byte_count).max().unwrap_or(0)
}

/// Replaces each accepted image with a note, if `is_omitted` holds for its `file_id`.
pub fn omit_images(messages: &mut [Value], is_omitted: impl Fn(&str) -> bool) {
    for (_, part) in list_image_parts(messages).filter(|(_, part)| part["file_id"].as_str().is_some_and(&is_omitted)) {
        *part = create_text_part(OMITTED_IMAGE_TEXT);
    }
}

/// Makes every later failure of an image in `messages` a note, as they are now history.
pub fn supersede_images(messages: &mut [Value]) {
    list_image_parts(messages).for_each(|(_, part)| part["required_path"] = Value::Null);
}

pub fn describe_image_error(path: &str, error: &ImageError) -> ApiError {
    let is_too_large = matches!(error, ImageError::TooManyPixels { .. } | ImageError::TooManyPages);
    let code = if is_too_large { "image_too_large" } else { "invalid_image" };
    ApiError::invalid_body(code, format!("`{path}` cannot be read: {error}")).with_parameter(path)
}

/// `data` is a `data:` URL or base64.
pub fn open_image(data: &str, path: &str) -> Result<ImageFile, ApiError> {
    let bytes = match DataUrl::process(data) {
        Ok(url) => url.decode_to_vec().ok().map(|(bytes, _)| bytes),
        Err(_) if data.contains(':') => return Err(refuse_reference(path)),
        Err(_) => forgiving_base64::decode_to_vec(data.as_bytes()).ok(),
    };
    let create_error =
        || ApiError::invalid_body("invalid_image", format!("`{path}` has invalid base64")).with_parameter(path);
    ImageFile::open(bytes.ok_or_else(create_error)?).map_err(|error| describe_image_error(path, &error))
}

fn refuse_reference(path: &str) -> ApiError {
    ApiError::unsupported_parameter(path, "a node fetches no URL or file ID, so send the image's bytes as base64")
}

/// Returns the accepted form of the pending `part`.
fn accept_image(part: &Value, path: &str, config: &EncoderConfig) -> Result<Value, ApiError> {
    let source = &part["source"];
    let data = DATA_POINTERS.into_iter().find_map(|pointer| source.pointer(pointer)?.as_str());
    let data = data.ok_or_else(|| refuse_reference(path))?;
    let is_low_detail =
        match source["image_url"]["detail"].as_str().or(source["detail"].as_str()).map(normalize_name).as_deref() {
            Some("low") => true,
            None | Some("auto" | "high" | "original") => false,
            Some(_) => {
                return Err(ApiError::invalid_parameter(
                    path,
                    "an image whose `detail` is `auto`, `low`, `high` or `original`",
                ));
            }
        };
    let file = open_image(data, path)?;
    let (pages, file_id) = (file.list_pages(), blake3::hash(data.as_bytes()).to_hex());
    let layouts = pages.iter().map(|page| ImageLayout::new(config, page.width, page.height, is_low_detail));
    let work_byte_count = layouts.zip(pages).map(|(layout, page)| layout.predict_byte_count(page)).max().unwrap_or(0);
    let sizes = pages.iter().map(|page| (page.width, page.height)).collect();
    let required_path = (part["is_required"] == true).then_some(path);
    let image = ImagePart { file_id: file_id.to_string(), sizes, is_low_detail };
    let mut accepted = json!(InlineImage { image, data, required_path, work_byte_count });
    accepted["type"] = IMAGE_PART_TYPE.into();
    Ok(accepted)
}

/// Replaces the pending images of `messages`. Without a `text_model`, or if that has no encoder, none is accepted.
pub fn resolve_images(messages: &mut [Value], text_model: Option<&TextModel>) -> Result<(), ApiError> {
    let config = text_model.and_then(TextModel::get_image_config);
    for (is_input, part) in list_image_parts(messages) {
        let path = part["path"].as_str().unwrap_or_default();
        let result = match config {
            Some(config) if is_input => accept_image(part, path, config),
            Some(_) => {
                Err(ApiError::unsupported_parameter(path, "only a user's message or a tool result may have an image"))
            }
            None => Err(ApiError::invalid_parameter(path, "text or a plain-text file; this model reads nothing else")),
        };
        *part = match result {
            Ok(accepted) => accepted,
            Err(error) if part["is_required"] == true => return Err(error),
            Err(_) if config.is_some() && is_input => create_text_part(OMITTED_IMAGE_TEXT),
            Err(_) => create_text_part(part["text"].take()),
        };
    }
    Ok(())
}

/// Refuses a conversation whose accepted images exceed the limits of a call.
pub fn check_image_totals(messages: &[Value]) -> Result<(), ApiError> {
    let sizes = list_inline_images(messages).flat_map(|inline| inline.image.sizes);
    let (image_count, pixel_count) =
        sizes.fold((0, 0), |(count, total), (width, height)| (count + 1, total + u64::from(width) * u64::from(height)));
    if image_count <= MAX_IMAGE_COUNT && pixel_count <= MAX_CALL_PIXEL_COUNT {
        return Ok(());
    }
    let message = format!(
        "prompt is too long: it has {image_count} images with {pixel_count} pixels, and the limits are {MAX_IMAGE_COUNT} images and \
         {MAX_CALL_PIXEL_COUNT} pixels"
    );
    Err(ApiError::invalid_body("image_too_large", message))
}
