//! Damaged files, tiles and resizing. tests/oracle/test_images.py compares intact files with Pillow.

use std::io::Cursor;

use caldera_vision::{Filter, ImageError, ImageFile, Raster};
use image::{ImageFormat, RgbImage};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const FORMATS: [ImageFormat; 5] =
    [ImageFormat::Png, ImageFormat::Jpeg, ImageFormat::WebP, ImageFormat::Gif, ImageFormat::Tiff];

fn create_file(format: ImageFormat) -> Vec<u8> {
    let mut file = Cursor::new(Vec::new());
    RgbImage::from_fn(19, 11, |x, y| [x as u8 * 13, y as u8 * 23, 7].into()).write_to(&mut file, format).unwrap();
    file.into_inner()
}

#[test]
fn mutated_file_gives_an_error_or_the_size_of_its_header() {
    let mut generator = ChaCha8Rng::seed_from_u64(1);
    for original in FORMATS.map(create_file) {
        let mut decoded_count = 0;
        for _ in 0..2000 {
            let mut bytes = original.clone();
            for _ in 0..generator.random_range(1..4) {
                bytes[generator.random_range(0..original.len())] = generator.random();
            }
            let Ok(mut file) = ImageFile::open(bytes) else { continue };
            let page = file.list_pages()[0];
            if page.decoder_byte_count < 1 << 20
                && let Ok(raster) = file.decode_page(0)
            {
                assert_eq!((raster.width, raster.height), (page.width as usize, page.height as usize));
                assert!(raster.planes.iter().all(|plane| plane.len() == raster.width * raster.height));
                decoded_count += 1;
            }
        }
        assert!((1..2000).contains(&decoded_count), "{decoded_count} files were decoded");
    }
}

#[test]
fn tile_keeps_its_pixels_and_refuses_those_of_another() {
    let color = ImageFile::open(create_file(ImageFormat::Png)).unwrap().decode_page(0).unwrap();
    let grey = Raster { planes: vec![color.planes[0].clone()], ..color.clone() };
    let [mut color_tile, grey_tile] = [&color, &grey].map(Raster::compress_to_tile);
    assert!(Raster::from_tile(&color_tile) == Ok(color) && Raster::from_tile(&grey_tile) == Ok(grey));
    color_tile.compressed_pixels = grey_tile.compressed_pixels;
    assert!(Raster::from_tile(&color_tile) == Err(ImageError::InvalidTile));
}

/// The expected values are the sums of `(index + 1) * sample` after `Image.resize` with `LANCZOS` in Pillow 13.1.
#[test]
fn resizing_gives_the_pixels_of_pillow() {
    let source = Raster {
        width: 100,
        height: 300,
        planes: vec![(0..30_000_u32).map(|index| (index * index / 7) as u8).collect()],
    };
    for (width, height, expected) in [
        (41, 200, 3_978_056_402),
        (90, 70, 2_346_617_139),
        (233, 301, 290_857_680_230),
        (100, 7, 29_004_820),
        (1, 1, 118),
    ] {
        let plane = source.clone().resize((width, height), Filter::Lanczos).planes.remove(0);
        assert_eq!(
            (1..).zip(plane).map(|(weight, sample)| weight * u64::from(sample)).sum::<u64>(),
            expected,
            "{width} x {height}"
        );
    }
}
