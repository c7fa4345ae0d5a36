//! Opaque pixels with 8 bits per sample, and their compression into tiles.

use image::codecs::png::{CompressionType, FilterType, PngEncoder};
use image::{DynamicImage, ExtendedColorType, ImageEncoder, ImageFormat};

use crate::attachment::{Tile, TileDigest};
use crate::error::ImageError;

#[derive(Clone, PartialEq, Eq)]
pub struct Raster {
    pub width: usize,
    pub height: usize,
    /// Red, green and blue, or one plane for all three. Drawings are grey, and so take a third of the time and space.
    pub planes: Vec<Vec<u8>>,
}

/// `samples` has `N` for each pixel. The last of an even count is its opacity, and the background is white.
fn split_planes<const N: usize>(samples: &[u8]) -> Vec<Vec<u8>> {
    let get_value = |pixel: &[u8; N], index: usize| {
        let opacity = if N.is_multiple_of(2) { u16::from(pixel[N - 1]) } else { 255 };
        ((u16::from(pixel[index]) * opacity + 255 * (255 - opacity) + 127) / 255) as u8
    };
    let pixels = samples.as_chunks::<N>().0;
    let is_grey =
        N < 3 || pixels.iter().all(|pixel| (1..3).all(|index| get_value(pixel, index) == get_value(pixel, 0)));
    let create_plane = |index| pixels.iter().map(|pixel| get_value(pixel, index)).collect();
    (0..if is_grey { 1 } else { 3 }).map(create_plane).collect()
}

impl Raster {
    pub(crate) fn from_image(image: DynamicImage) -> Self {
        let (width, height) = (image.width() as usize, image.height() as usize);
        let planes = match (image.color().has_color(), image.color().has_alpha()) {
            (false, false) => vec![image.into_luma8().into_raw()],
            (false, true) => split_planes::<2>(&image.into_luma_alpha8()),
            (true, false) => split_planes::<3>(&image.into_rgb8()),
            (true, true) => split_planes::<4>(&image.into_rgba8()),
        };
        Self { width, height, planes }
    }

    /// `color_index` is 0 for red, 1 for green and 2 for blue.
    pub fn get_plane(&self, color_index: usize) -> &[u8] {
        &self.planes[color_index % self.planes.len()]
    }

    /// Returns the square of `size` pixels whose top left corner is at `left` and `top`.
    pub(crate) fn crop_square(&self, left: usize, top: usize, size: usize) -> Self {
        let crop_plane = |plane: &Vec<u8>| {
            Vec::from_iter(plane.chunks_exact(self.width).skip(top).take(size).map(|row| &row[left..left + size]))
                .concat()
        };
        Self { width: size, height: size, planes: self.planes.iter().map(crop_plane).collect() }
    }

    /// Returns a raster of `size` that has this one at `corner`, and the grey level `background` elsewhere.
    pub(crate) fn pad_to_size(
        &self,
        (width, height): (usize, usize),
        (left, top): (usize, usize),
        background: u8,
    ) -> Self {
        let pad_plane = |plane: &Vec<u8>| {
            let mut canvas = vec![background; width * height];
            for (target, row) in canvas.chunks_exact_mut(width).skip(top).zip(plane.chunks_exact(self.width)) {
                target[left..][..self.width].copy_from_slice(row);
            }
            canvas
        };
        Self { width, height, planes: self.planes.iter().map(pad_plane).collect() }
    }

    fn compute_digest(&self) -> TileDigest {
        let mut hasher = blake3::Hasher::new_derive_key("caldera image tile v1");
        hasher.update(&(self.width as u32).to_le_bytes()).update(&(self.height as u32).to_le_bytes());
        for color_index in 0..3 {
            hasher.update(blake3::hash(self.get_plane(color_index)).as_bytes());
        }
        hasher.finalize().into()
    }

    pub fn compress_to_tile(&self) -> Tile {
        let (width, height, mut bytes) = (self.width as u32, self.height as u32, Vec::new());
        let encoder = PngEncoder::new_with_quality(&mut bytes, CompressionType::Fast, FilterType::Adaptive);
        let result = match &self.planes[..] {
            [red, green, blue] => {
                let pixels =
                    Vec::from_iter(red.iter().zip(green).zip(blue).map(|((&red, &green), &blue)| [red, green, blue]));
                encoder.write_image(pixels.as_flattened(), width, height, ExtendedColorType::Rgb8)
            }
            planes => encoder.write_image(&planes[0], width, height, ExtendedColorType::L8),
        };
        result.expect("a raster has the samples of its size");
        Tile { width, height, digest: self.compute_digest(), compressed_pixels: bytes.into_boxed_slice().into() }
    }

    /// Fails unless the pixels have the tile's digest.
    pub fn from_tile(tile: &Tile) -> Result<Self, ImageError> {
        let image = image::load_from_memory_with_format(&tile.compressed_pixels, ImageFormat::Png).ok();
        image
            .map(Self::from_image)
            .filter(|raster| raster.compute_digest() == tile.digest)
            .ok_or(ImageError::InvalidTile)
    }
}
