//! Decodes the images of a prompt into the attachments that its request saves.

use std::collections::{HashMap, HashSet};

use axum::http::StatusCode;
use caldera_engine::{Attachment, Tile};
use caldera_text::PromptImage;
use caldera_vision::{ImageFile, ImageLayout};
use serde_json::Value;

use crate::error::ApiError;
use crate::limits::MAX_SAVED_BYTE_COUNT;
use crate::parse::{describe_image_error, list_inline_images, open_image};

/// The tiles of each page that was decoded, by (`file_id`, page index, layout).
#[derive(Default)]
pub struct DecodedImages {
    tiles: HashMap<(String, usize, ImageLayout), Vec<Tile>>,
    byte_count: usize,
}

fn get_key(image: &PromptImage) -> (String, usize, ImageLayout) {
    (image.file_id.clone(), image.page_index, image.layout)
}

impl DecodedImages {
    /// Decodes `images`, which are those of `messages`. Returns the `file_id` of each damaged file outside the newest input.
    pub fn decode_images(&mut self, messages: &[Value], images: &[PromptImage]) -> Result<HashSet<String>, ApiError> {
        let (inline_images, mut damaged_ids) = (Vec::from_iter(list_inline_images(messages)), HashSet::new());
        for pages in images.chunk_by(|left, right| left.file_id == right.file_id) {
            let copies = inline_images.iter().filter(|inline| inline.image.file_id == pages[0].file_id);
            let inline =
                copies.max_by_key(|inline| inline.required_path.is_some()).expect("the prompt has only these images");
            let path = inline.required_path.unwrap_or_default();
            match open_image(inline.data, path).and_then(|file| self.decode_pages(file, pages, path)) {
                Err(error) if inline.required_path.is_some() || error.status == StatusCode::PAYLOAD_TOO_LARGE => {
                    return Err(error);
                }
                Err(_) => drop(damaged_ids.insert(inline.image.file_id.clone())),
                Ok(()) => {}
            }
        }
        Ok(damaged_ids)
    }

    fn decode_pages(&mut self, mut file: ImageFile, pages: &[PromptImage], path: &str) -> Result<(), ApiError> {
        for image in pages {
            if self.tiles.contains_key(&get_key(image)) {
                continue;
            }
            let raster = file.decode_page(image.page_index).map_err(|error| describe_image_error(path, &error))?;
            let tiles = image.layout.cut_tiles(raster);
            self.byte_count += tiles.iter().map(|tile| tile.compressed_pixels.len()).sum::<usize>();
            if self.byte_count > MAX_SAVED_BYTE_COUNT {
                let message = format!(
                    "the resized images of this call exceed {MAX_SAVED_BYTE_COUNT} bytes after compression; send fewer, or set \
                     their `detail` to `low`"
                );
                return Err(ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, "call_too_large", message));
            }
            self.tiles.insert(get_key(image), tiles);
        }
        Ok(())
    }

    /// All of `images` must be decoded.
    pub fn list_attachments(&self, images: &[PromptImage]) -> Vec<Attachment> {
        let list_tiles = |image: &PromptImage| {
            let token_count = image.layout.get_tile_token_count() as u32;
            let create_attachment = |(&position, tile): (&usize, &Tile)| Attachment {
                first_position: position as u32,
                token_count,
                tile: tile.clone(),
            };
            Vec::from_iter(image.tile_positions.iter().zip(&self.tiles[&get_key(image)]).map(create_attachment))
        };
        images.iter().flat_map(list_tiles).collect()
    }
}
