//! Reads image files. Opening one reads only its headers, so that every limit applies before a pixel is decoded.

use std::io::Cursor;

use image::metadata::Orientation;
use image::{DynamicImage, ImageBuffer, ImageDecoder, ImageFormat, ImageReader, Limits};
use zune_jpeg::JpegDecoder;
use zune_jpeg::zune_core::bytestream::ZCursor;
use zune_jpeg::zune_core::colorspace::ColorSpace;
use zune_jpeg::zune_core::options::DecoderOptions;

use crate::error::ImageError;
use crate::raster::Raster;
use crate::tiff_directories::{prepare_pages, select_directory};

/// Admits an A4 page at 800 dpi, and a photograph of 64 megapixels.
pub const MAX_IMAGE_PIXEL_COUNT: u64 = 1 << 26;
pub(crate) const MAX_SIDE_LENGTH: u32 = 1 << 15;
/// The most images of one call. Each page of a TIFF file counts.
pub const MAX_IMAGE_COUNT: usize = 100;
/// What a decoder may allocate for tables and metadata.
const MAX_METADATA_BYTE_COUNT: u64 = 16 << 20;

const FORMATS: [(ImageFormat, &str); 5] = [
    (ImageFormat::Png, "PNG"),
    (ImageFormat::Jpeg, "JPEG"),
    (ImageFormat::WebP, "WebP"),
    (ImageFormat::Gif, "GIF"),
    (ImageFormat::Tiff, "TIFF"),
];

/// One image of a file: a page of a TIFF file, or the first frame of any other.
#[derive(Clone, Copy, Debug)]
pub struct Page {
    /// This field and the next apply after the orientation.
    pub width: u32,
    pub height: u32,
    /// The memory that decoding it takes.
    pub decoder_byte_count: u64,
    pub has_color: bool,
    orientation: Orientation,
    /// Of its directory in a TIFF file.
    directory_offset: Option<u64>,
}

pub struct ImageFile {
    bytes: Vec<u8>,
    format: ImageFormat,
    format_name: &'static str,
    pages: Vec<Page>,
}

/// `ImageReader` has the same decoder, but lets it fill the rest of a truncated or damaged file with grey.
fn decode_jpeg(bytes: &[u8], has_color: bool) -> Option<DynamicImage> {
    let options = DecoderOptions::default()
        .set_max_width(MAX_SIDE_LENGTH as usize)
        .set_max_height(MAX_SIDE_LENGTH as usize)
        .jpeg_set_out_colorspace(if has_color { ColorSpace::RGB } else { ColorSpace::Luma });
    // Stray bytes between the headers are common, and harmless.
    let mut decoder = JpegDecoder::new_with_options(ZCursor::new(bytes), options.set_strict_mode(false));
    decoder.decode_headers().ok()?;
    decoder.set_options(options.set_strict_mode(true));
    let ((width, height), samples) = (decoder.dimensions()?, decoder.decode().ok()?);
    match has_color {
        true => ImageBuffer::from_raw(width as u32, height as u32, samples).map(DynamicImage::ImageRgb8),
        false => ImageBuffer::from_raw(width as u32, height as u32, samples).map(DynamicImage::ImageLuma8),
    }
}

impl ImageFile {
    /// The content decides the format, since clients often send a wrong media type.
    pub fn open(mut bytes: Vec<u8>) -> Result<Self, ImageError> {
        let guessed_format = image::guess_format(&bytes).ok();
        let entry = FORMATS.into_iter().find(|&(format, _)| Some(format) == guessed_format);
        let (format, format_name) = entry.ok_or(ImageError::UnknownFormat)?;
        let directory_offsets = match format {
            ImageFormat::Tiff => prepare_pages(&mut bytes)?.into_iter().map(Some).collect(),
            _ => vec![None],
        };
        let mut file = Self { bytes, format, format_name, pages: Vec::new() };
        for directory_offset in directory_offsets {
            let page = file.read_header(directory_offset)?;
            file.pages.push(page);
        }
        Ok(file)
    }

    /// There is at least one.
    pub fn list_pages(&self) -> &[Page] {
        &self.pages
    }

    fn create_decoder(&self, max_byte_count: u64) -> Result<impl ImageDecoder + '_, ImageError> {
        let (mut reader, mut limits) =
            (ImageReader::with_format(Cursor::new(&self.bytes), self.format), Limits::no_limits());
        limits.max_alloc = Some(max_byte_count);
        reader.limits(limits);
        reader.into_decoder().map_err(|error| self.convert_error(&error))
    }

    /// A decoder's own message may quote the file.
    fn convert_error(&self, error: &image::ImageError) -> ImageError {
        match error {
            image::ImageError::Unsupported(_) => ImageError::Unsupported { format: self.format_name },
            _ => ImageError::Damaged { format: self.format_name },
        }
    }

    fn read_header(&mut self, directory_offset: Option<u64>) -> Result<Page, ImageError> {
        directory_offset.into_iter().for_each(|offset| select_directory(&mut self.bytes, offset));
        let mut decoder = self.create_decoder(MAX_METADATA_BYTE_COUNT)?;
        let (width, height) = decoder.dimensions();
        let pixel_count = u64::from(width) * u64::from(height);
        if pixel_count == 0 {
            return Err(ImageError::Damaged { format: self.format_name });
        }
        if pixel_count > MAX_IMAGE_PIXEL_COUNT || width.max(height) > MAX_SIDE_LENGTH {
            return Err(ImageError::TooManyPixels { width, height });
        }
        // Viewers show a file whose metadata is damaged.
        let orientation = decoder.orientation().unwrap_or(Orientation::NoTransforms);
        let keeps_axes = matches!(
            orientation,
            Orientation::NoTransforms
                | Orientation::Rotate180
                | Orientation::FlipHorizontal
                | Orientation::FlipVertical
        );
        let (width, height) = if keeps_axes { (width, height) } else { (height, width) };
        // The result, and the coefficients of a progressive JPEG file, or else the planes and their rotated copy.
        let decoder_byte_count = 3 * decoder.total_bytes();
        Ok(Page {
            width,
            height,
            decoder_byte_count,
            has_color: decoder.color_type().has_color(),
            orientation,
            directory_offset,
        })
    }

    /// Returns one of `list_pages` as a viewer shows it: upright, and on a white background.
    pub fn decode_page(&mut self, index: usize) -> Result<Raster, ImageError> {
        let page = *self.pages.get(index).ok_or(ImageError::Damaged { format: self.format_name })?;
        page.directory_offset.into_iter().for_each(|offset| select_directory(&mut self.bytes, offset));
        let mut image = if self.format == ImageFormat::Jpeg {
            decode_jpeg(&self.bytes, page.has_color).ok_or(ImageError::Damaged { format: self.format_name })?
        } else {
            let decoder = self.create_decoder(MAX_METADATA_BYTE_COUNT + page.decoder_byte_count)?;
            DynamicImage::from_decoder(decoder).map_err(|error| self.convert_error(&error))?
        };
        image.apply_orientation(page.orientation);
        Ok(Raster::from_image(image))
    }
}
