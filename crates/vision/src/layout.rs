//! How an image of some size becomes tiles, and the text that surrounds them in a prompt.

use caldera_checkpoint::{EncoderConfig, Tiling};

use crate::attachment::Tile;
use crate::file::Page;
use crate::raster::Raster;

const DELIMITER: &str = "<fake_token_around_image>";
const WHOLE_IMAGE_TAG: &str = "<global-img>";

/// It follows from the size alone, so a prompt's tokens are known before any pixel is decoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ImageLayout {
    tile_size: usize,
    /// (width, height) after the first resizing.
    scaled_size: (usize, usize),
    /// The columns and rows of the tiles that precede that of the whole image.
    grid: Option<(usize, usize)>,
    tile_token_count: usize,
}

/// Returns (width, height) with `long_side` as the longer one, and the other from the aspect ratio and `round_up`.
fn scale_size((width, height): (usize, usize), long_side: usize, round_up: impl Fn(usize) -> usize) -> (usize, usize) {
    // The truncation in binary64 is that of Transformers.
    let aspect_ratio = width as f64 / height as f64;
    match width >= height {
        true => (long_side, round_up((long_side as f64 / aspect_ratio) as usize).max(1)),
        false => (round_up((long_side as f64 * aspect_ratio) as usize).max(1), long_side),
    }
}

impl ImageLayout {
    /// With `is_low_detail`, there is only the tile of the whole image.
    pub fn new(config: &EncoderConfig, width: u32, height: u32, is_low_detail: bool) -> Self {
        let Tiling { tile_size, longest_edge, is_split } = config.tiling;
        let scaled_size = scale_size((width as usize, height as usize), longest_edge, |side| side.next_multiple_of(2));
        let round_up = |side: usize| side.max(1).next_multiple_of(tile_size);
        let (width, height) = scale_size(scaled_size, round_up(scaled_size.0.max(scaled_size.1)), round_up);
        let grid =
            Some((width / tile_size, height / tile_size)).filter(|&grid| is_split && !is_low_detail && grid != (1, 1));
        let tile_token_count = (tile_size / config.patch_size / config.merge_size).pow(2);
        Self { tile_size, scaled_size, grid, tile_token_count }
    }

    /// Returns the number of placeholder tokens of each tile.
    pub fn get_tile_token_count(&self) -> usize {
        self.tile_token_count
    }

    /// Returns the memory that decoding `page` and `cut_tiles` take, including the result.
    pub fn predict_byte_count(&self, page: &Page) -> usize {
        let (column_count, row_count) = self.grid.unwrap_or((1, 1));
        let plane_byte_count =
            self.scaled_size.0 * page.height as usize + 3 * column_count * row_count * self.tile_size.pow(2);
        page.decoder_byte_count as usize + plane_byte_count * if page.has_color { 3 } else { 1 }
    }

    /// Returns the text before each tile, and last that after all tiles. It spells control tokens.
    pub fn list_separators(&self) -> Vec<String> {
        let (column_count, row_count) = self.grid.unwrap_or_default();
        let describe_part = |index: usize| {
            let (row, column) = (index / column_count + 1, index % column_count + 1);
            let line_break = if column == 1 && row > 1 { "\n" } else { "" };
            format!("{line_break}{DELIMITER}<row_{row}_col_{column}>")
        };
        let whole_image_start =
            format!("{}{DELIMITER}{WHOLE_IMAGE_TAG}", if self.grid.is_some() { "\n\n" } else { "" });
        (0..column_count * row_count).map(describe_part).chain([whole_image_start, DELIMITER.into()]).collect()
    }

    /// `raster` has the size that was given to `new`.
    pub fn cut_tiles(&self, raster: Raster) -> Vec<Tile> {
        let (size, mut tiles) = (self.tile_size, Vec::new());
        let mut raster = raster.resize(self.scaled_size.0, self.scaled_size.1);
        if let Some((column_count, row_count)) = self.grid {
            raster = raster.resize(column_count * size, row_count * size);
            let crop_part = |index| raster.crop_square(index % column_count * size, index / column_count * size, size);
            tiles.extend((0..column_count * row_count).map(|index| crop_part(index).compress_to_tile()));
        }
        tiles.push(raster.resize(size, size).compress_to_tile());
        tiles
    }
}
