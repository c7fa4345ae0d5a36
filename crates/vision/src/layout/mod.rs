//! How an image of some size becomes tiles, and the text that surrounds them in a prompt.

mod sizes;

use caldera_checkpoint::{EncoderConfig, Tiling};

use self::sizes::{Size, count_cells, plan_centered_tile, plan_padded_tile, plan_squares};
use crate::attachment::Tile;
use crate::file::Page;
use crate::raster::Raster;
use crate::resize::Filter;

const DELIMITER: &str = "<fake_token_around_image>";
const WHOLE_IMAGE_TAG: &str = "<global-img>";
/// The most tokens of an image with low detail, if the tile's size is variable.
const LOW_DETAIL_TOKEN_COUNT: usize = 256;

/// It follows from the size alone, so a prompt's tokens are known before any pixel is decoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ImageLayout {
    /// After the first resizing.
    scaled_size: Size,
    tile_size: Size,
    arrangement: Arrangement,
    tile_token_count: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Arrangement {
    /// `grid` has the columns and rows of the tiles that precede that of the whole image.
    Squares { grid: Size },
    /// The scaled image is at `corner` of one tile.
    Canvas { corner: Size, background: u8 },
}

/// Returns the number of rows that the encoder gives for a tile of `size`.
pub(crate) fn count_tile_tokens(config: &EncoderConfig, size: Size) -> usize {
    let (column_count, row_count) = count_cells(config, size);
    if matches!(config.tiling, Tiling::Centered { .. }) {
        (column_count + 1) * row_count + 2
    } else {
        column_count * row_count
    }
}

impl ImageLayout {
    /// With `is_low_detail`, there is one small tile.
    pub fn new(config: &EncoderConfig, width: u32, height: u32, is_low_detail: bool) -> Self {
        let size = (width as usize, height as usize);
        let limit_tokens = |count: usize| if is_low_detail { count.min(LOW_DETAIL_TOKEN_COUNT) } else { count };
        let (scaled_size, tile_size, arrangement) = match config.tiling {
            Tiling::Squares { tile_size, longest_edge, is_split } => {
                let (scaled_size, grid) = plan_squares(size, tile_size, longest_edge);
                let grid = if is_split && !is_low_detail && grid != (1, 1) { grid } else { (0, 0) };
                (scaled_size, (tile_size, tile_size), Arrangement::Squares { grid })
            }
            Tiling::Padded { min_token_count, max_token_count } => {
                let (scaled_size, tile_size) =
                    plan_padded_tile(config, size, min_token_count, limit_tokens(max_token_count));
                (scaled_size, tile_size, Arrangement::Canvas { corner: (0, 0), background: 0 })
            }
            Tiling::Centered { min_pixel_count, max_token_count } => {
                let (scaled_size, tile_size) =
                    plan_centered_tile(config, size, min_pixel_count, limit_tokens(max_token_count));
                let center =
                    |side: usize, scaled_side: usize| ((side - scaled_side) as f64 / 2.0).round_ties_even() as usize;
                let corner = (center(tile_size.0, scaled_size.0), center(tile_size.1, scaled_size.1));
                (scaled_size, tile_size, Arrangement::Canvas { corner, background: 127 })
            }
        };
        Self { scaled_size, tile_size, arrangement, tile_token_count: count_tile_tokens(config, tile_size) }
    }

    /// Returns the number of placeholder tokens of each tile.
    pub fn get_tile_token_count(&self) -> usize {
        self.tile_token_count
    }

    /// Returns the memory that decoding `page` and `cut_tiles` take, including the result.
    pub fn predict_byte_count(&self, page: &Page) -> usize {
        let tile_pixel_count = (self.list_separators().len() - 1) * self.tile_size.0 * self.tile_size.1;
        let plane_byte_count = self.scaled_size.0 * page.height as usize + 3 * tile_pixel_count;
        page.decoder_byte_count as usize + plane_byte_count * if page.has_color { 3 } else { 1 }
    }

    /// Returns the text before each tile, and last that after all tiles. It spells control tokens.
    pub fn list_separators(&self) -> Vec<String> {
        let Arrangement::Squares { grid: (column_count, row_count) } = self.arrangement else {
            return vec![String::new(); 2];
        };
        let describe_part = |index: usize| {
            let (row, column) = (index / column_count + 1, index % column_count + 1);
            let line_break = if column == 1 && row > 1 { "\n" } else { "" };
            format!("{line_break}{DELIMITER}<row_{row}_col_{column}>")
        };
        let whole_image_start = format!("{}{DELIMITER}{WHOLE_IMAGE_TAG}", if row_count > 0 { "\n\n" } else { "" });
        (0..column_count * row_count).map(describe_part).chain([whole_image_start, DELIMITER.into()]).collect()
    }

    /// `raster` has the size that was given to `new`.
    pub fn cut_tiles(&self, raster: Raster) -> Vec<Tile> {
        let (column_count, row_count) = match self.arrangement {
            Arrangement::Squares { grid } => grid,
            Arrangement::Canvas { corner, background } => {
                let raster = raster.resize(self.scaled_size, Filter::Bicubic);
                return vec![raster.pad_to_size(self.tile_size, corner, background).compress_to_tile()];
            }
        };
        let (mut raster, mut tiles, side) =
            (raster.resize(self.scaled_size, Filter::Lanczos), Vec::new(), self.tile_size.0);
        if row_count > 0 {
            raster = raster.resize((column_count * side, row_count * side), Filter::Lanczos);
            let crop_part = |index| raster.crop_square(index % column_count * side, index / column_count * side, side);
            tiles.extend((0..column_count * row_count).map(|index| crop_part(index).compress_to_tile()));
        }
        tiles.push(raster.resize(self.tile_size, Filter::Lanczos).compress_to_tile());
        tiles
    }
}
