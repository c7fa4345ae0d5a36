//! Carries the images of a conversation through its template, and expands each to the tokens of its tiles.
//!
//! In a message's content, an image is a marker: the spelling of the placeholder token, and the position of its part. Client
//! text never has that spelling intact. The template gets such a content as a list of parts, and prints one placeholder for each.

use caldera_checkpoint::EncoderConfig;
use caldera_vision::ImageLayout;
use minijinja::Value as TemplateValue;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::error::TextError;

/// The `type` of a content part that has the members of an `ImagePart`.
pub const IMAGE_PART_TYPE: &str = "image";

/// What a prompt's tokens depend on.
#[derive(Serialize, Deserialize)]
pub struct ImagePart {
    /// Equal only for equal files.
    pub file_id: String,
    /// (width, height) of each page.
    pub sizes: Vec<(u32, u32)>,
    pub is_low_detail: bool,
}

/// One page of an `ImagePart` in a prompt.
pub struct PromptImage {
    pub file_id: String,
    pub page_index: usize,
    pub layout: ImageLayout,
    /// Of the first placeholder of each tile.
    pub tile_positions: Vec<usize>,
}

pub(super) fn create_marker(placeholder: &str, message_index: usize, part_index: usize) -> String {
    format!("{placeholder}{message_index}.{part_index};")
}

/// Returns (the marker's position, the text after it) for each marker of `content`.
fn list_markers<'a>(content: &'a str, placeholder: &'a str) -> impl Iterator<Item = (&'a str, &'a str)> {
    content.split(placeholder).skip(1).map(|rest| rest.split_once(';').unwrap_or(("", rest)))
}

/// Returns the value of `content` for the template.
pub(super) fn convert_content(content: &str, placeholder: Option<&str>) -> TemplateValue {
    let Some((placeholder, offset)) = placeholder.and_then(|text| Some((text, content.find(text)?))) else {
        return content.into();
    };
    let create_text_part =
        |text: &str| (!text.is_empty()).then(|| TemplateValue::from_pairs([("type", "text"), ("text", text)]));
    // Only Caldera's own templates read `placeholder`.
    let image_part = TemplateValue::from_pairs([("type", IMAGE_PART_TYPE), ("placeholder", placeholder)]);
    let later_parts =
        list_markers(content, placeholder).flat_map(|(_, text)| [Some(image_part.clone()), create_text_part(text)]);
    Vec::from_iter([create_text_part(&content[..offset])].into_iter().chain(later_parts).flatten()).into()
}

/// Returns the images of the markers in `contents`, which were converted from `messages`.
pub(super) fn list_image_parts<'a>(
    contents: impl Iterator<Item = &'a str>,
    placeholder: &'a str,
    messages: &[Value],
) -> Result<Vec<ImagePart>, TextError> {
    let find_part = |(position, _): (&str, &str)| {
        let (message_index, part_index) = position.split_once('.')?;
        let message = messages.get(message_index.parse::<usize>().ok()?)?;
        ImagePart::deserialize(&message["content"][part_index.parse::<usize>().ok()?]).ok()
    };
    let parts = contents.flat_map(|content| list_markers(content, placeholder)).map(find_part);
    parts.collect::<Option<_>>().ok_or_else(create_placeholder_error)
}

fn create_placeholder_error() -> TextError {
    TextError::TemplateFailed("it does not print one placeholder token for each image".into())
}

/// Replaces each placeholder in `token_ids` with the tokens of one of `parts`. `encode_text` reads control tokens' spellings.
pub(crate) fn expand_placeholders(
    token_ids: &[u32],
    parts: Vec<ImagePart>,
    config: &EncoderConfig,
    encode_text: impl Fn(&str) -> Result<Vec<u32>, TextError>,
) -> Result<(Vec<u32>, Vec<PromptImage>), TextError> {
    let mut runs = token_ids.split(|&token_id| token_id == config.image_token_id);
    if runs.clone().count() != parts.len() + 1 {
        return Err(create_placeholder_error());
    }
    let (mut output, mut images) = (runs.next().unwrap_or_default().to_vec(), Vec::new());
    for (ImagePart { file_id, sizes, is_low_detail }, run) in parts.into_iter().zip(runs) {
        for (page_index, (width, height)) in sizes.into_iter().enumerate() {
            let (layout, mut tile_positions) = (ImageLayout::new(config, width, height, is_low_detail), Vec::new());
            for (index, separator) in layout.list_separators().iter().enumerate() {
                if index > 0 {
                    tile_positions.push(output.len());
                    output.extend(std::iter::repeat_n(config.image_token_id, layout.get_tile_token_count()));
                }
                output.extend(encode_text(separator)?);
            }
            images.push(PromptImage { file_id: file_id.clone(), page_index, layout, tile_positions });
        }
        output.extend_from_slice(run);
    }
    Ok((output, images))
}
