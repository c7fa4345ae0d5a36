//! The sizes to which each family of models resizes an image. They round in binary64 as the publishers' programs do.

use caldera_checkpoint::EncoderConfig;

use super::count_tile_tokens;

/// (width, height), or (columns, rows).
pub(crate) type Size = (usize, usize);

fn map_sides((width, height): Size, function: impl Fn(usize) -> usize) -> Size {
    (function(width), function(height))
}

fn count_area((width, height): Size) -> usize {
    width * height
}

/// Returns the columns and rows of cells of a tile of `size`.
pub(super) fn count_cells(config: &EncoderConfig, size: Size) -> Size {
    map_sides(size, |side| (side / config.patch_size).div_ceil(config.merge_size))
}

/// Returns a size with `long_side` as the longer one, and the other from the aspect ratio and `round_up`.
fn scale_size((width, height): Size, long_side: usize, round_up: impl Fn(usize) -> usize) -> Size {
    let aspect_ratio = width as f64 / height as f64;
    match width >= height {
        true => (long_side, round_up((long_side as f64 / aspect_ratio) as usize).max(1)),
        false => (round_up((long_side as f64 * aspect_ratio) as usize).max(1), long_side),
    }
}

/// Returns the size after the first resizing, and the grid of tiles that covers it.
pub(super) fn plan_squares(size: Size, tile_size: usize, longest_edge: usize) -> (Size, Size) {
    let scaled_size = scale_size(size, longest_edge, |side| side.next_multiple_of(2));
    let round_up = |side: usize| side.max(1).next_multiple_of(tile_size);
    let covered_size = scale_size(scaled_size, round_up(scaled_size.0.max(scaled_size.1)), round_up);
    (scaled_size, map_sides(covered_size, |side| side / tile_size))
}

/// Returns the sizes of the scaled image and of its tile.
pub(super) fn plan_padded_tile(
    config: &EncoderConfig,
    size: Size,
    min_token_count: usize,
    max_token_count: usize,
) -> (Size, Size) {
    let ((width, height), cell_size) = (size, config.patch_size * config.merge_size);
    let [min_area, max_area] = [min_token_count, max_token_count].map(|count| count * cell_size.pow(2));
    let align = |size| map_sides(size, |side| side.max(1).next_multiple_of(cell_size));
    let mut tile_size = align(size);
    if count_area(tile_size) < min_area {
        let factor = (min_area as f64 / count_area(size) as f64).sqrt();
        tile_size = align(map_sides(size, |side| (side as f64 * factor).ceil() as usize));
    }
    if count_area(tile_size) > max_area {
        let mut candidates = (1..=height).rev().map(|new_height| align((width * new_height / height, new_height)));
        // Even one row of pixels may be too wide.
        tile_size = candidates.find(|&candidate| count_area(candidate) <= max_area).unwrap_or((cell_size, cell_size));
    }
    let factor = (tile_size.0 as f64 / width as f64).min(tile_size.1 as f64 / height as f64);
    let factor = if count_area(size) >= min_area { factor.min(1.0) } else { factor };
    let (scaled_width, scaled_height) = map_sides(size, |side| (side as f64 * factor) as usize);
    ((scaled_width.clamp(1, tile_size.0), scaled_height.clamp(1, tile_size.1)), tile_size)
}

/// Returns the largest tile of the proportions of `size` whose rows and markers are at most `max_token_count`.
fn find_largest_tile(config: &EncoderConfig, size: Size, max_token_count: usize) -> Size {
    let (patch_size, cell_size) = (config.patch_size, config.patch_size * config.merge_size);
    let ratio = size.1 as f64 / size.0 as f64;
    let column_count = ((max_token_count - 2) as f64 / ratio + 0.25).sqrt() - 0.5;
    if column_count < 1.0 {
        return (cell_size, (max_token_count - 2) / 2 * cell_size);
    }
    if column_count * ratio < 1.0 {
        return ((max_token_count - 3) * cell_size, cell_size);
    }
    let get_factor = |count: f64, side: usize| count.floor() * cell_size as f64 / side as f64;
    let factor = get_factor(column_count, size.0).min(get_factor(column_count * ratio, size.1));
    map_sides(size, |side| ((side as f64 * factor / patch_size as f64) as usize).max(1) * patch_size)
}

/// Returns the sizes of the scaled image and of its tile.
pub(super) fn plan_centered_tile(
    config: &EncoderConfig,
    size: Size,
    min_pixel_count: usize,
    max_token_count: usize,
) -> (Size, Size) {
    let factor = (min_pixel_count as f64 / count_area(size) as f64).sqrt().max(1.0);
    let enlarged_size = map_sides(size, |side| (side as f64 * factor) as usize);
    let mut tile_size = map_sides(enlarged_size, |side| side.next_multiple_of(config.patch_size));
    if count_tile_tokens(config, tile_size) > max_token_count {
        tile_size = find_largest_tile(config, enlarged_size, max_token_count);
    }
    let [(width, height), (tile_width, tile_height)] =
        [size, tile_size].map(|(width, height)| (width as f64, height as f64));
    let round_side = |side: f64| (side.round_ties_even() as usize).max(1);
    let scaled_size = match (width / height).total_cmp(&(tile_width / tile_height)) {
        std::cmp::Ordering::Greater => (tile_size.0, round_side(height / width * tile_width)),
        std::cmp::Ordering::Less => (round_side(width / height * tile_height), tile_size.1),
        std::cmp::Ordering::Equal => tile_size,
    };
    (scaled_size, tile_size)
}
