//! Reads image files. Opening one reads only its headers, so that every limit applies before a pixel is decoded.

use std::io::Cursor;

use image::metadata::Orientation;
use image::{DynamicImage, ImageDecoder, ImageFormat, ImageReader, Limits};
use tiff::tags::Tag;

use crate::error::ImageError;
use crate::raster::Raster;

/// Admits an A4 page at 800 dpi, and a photograph of 64 megapixels.
pub const MAX_IMAGE_PIXEL_COUNT: u64 = 1 << 26;
pub(crate) const MAX_SIDE_LENGTH: u32 = 1 << 15;
/// The most images of one call. Each page of a TIFF file counts.
pub const MAX_IMAGE_COUNT: usize = 100;
/// What a decoder may allocate for tables and metadata.
const BASE_DECODER_BYTE_COUNT: u64 = 16 << 20;
/// The bit of `NewSubfileType` that marks a thumbnail.
const REDUCED_RESOLUTION_FLAG: u32 = 1;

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

impl ImageFile {
    /// The content decides the format, since clients often send a wrong media type.
    pub fn open(bytes: Vec<u8>) -> Result<Self, ImageError> {
        let guessed_format = image::guess_format(&bytes).ok();
        let entry = FORMATS.into_iter().find(|&(format, _)| Some(format) == guessed_format);
        let (format, format_name) = entry.ok_or(ImageError::UnknownFormat)?;
        let mut file = Self { bytes, format, format_name, pages: Vec::new() };
        for directory_offset in file.list_directory_offsets()? {
            let page = file.read_header(directory_offset)?;
            file.pages.push(page);
        }
        Ok(file)
    }

    /// There is at least one.
    pub fn list_pages(&self) -> &[Page] {
        &self.pages
    }

    fn list_directory_offsets(&self) -> Result<Vec<Option<u64>>, ImageError> {
        if self.format != ImageFormat::Tiff {
            return Ok(vec![None]);
        }
        let convert_error = |error| match error {
            tiff::TiffError::UnsupportedError(_) => ImageError::Unsupported { format: self.format_name },
            _ => ImageError::Damaged { format: self.format_name },
        };
        let mut decoder = tiff::decoder::Decoder::new(Cursor::new(&self.bytes)).map_err(convert_error)?;
        let mut offsets = Vec::new();
        // Each page may have a thumbnail.
        for _ in 0..2 * MAX_IMAGE_COUNT {
            let flags: Option<u32> = decoder.find_tag_unsigned(Tag::NewSubfileType).map_err(convert_error)?;
            if flags.unwrap_or(0) & REDUCED_RESOLUTION_FLAG == 0 {
                offsets.push(decoder.ifd_pointer().map(|pointer| pointer.0));
            }
            if offsets.len() > MAX_IMAGE_COUNT {
                break;
            }
            if !decoder.more_images() {
                return Ok(if offsets.is_empty() { vec![None] } else { offsets });
            }
            decoder.next_image().map_err(convert_error)?;
        }
        Err(ImageError::TooManyPages)
    }

    /// The decoder reads only the directory that the TIFF header points to, so this redirects the header.
    fn select_directory(&mut self, directory_offset: Option<u64>) {
        let Some(offset) = directory_offset else { return };
        let is_little_endian = self.bytes.starts_with(b"II");
        let field = if self.bytes[2..4].contains(&43) { &mut self.bytes[8..16] } else { &mut self.bytes[4..8] };
        field.copy_from_slice(&offset.to_le_bytes()[..field.len()]);
        if !is_little_endian {
            field.reverse();
        }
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
        self.select_directory(directory_offset);
        let mut decoder = self.create_decoder(BASE_DECODER_BYTE_COUNT)?;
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
        let decoder_byte_count = BASE_DECODER_BYTE_COUNT + 3 * decoder.total_bytes();
        Ok(Page { width, height, decoder_byte_count, orientation, directory_offset })
    }

    /// Returns one of `list_pages` as a viewer shows it: upright, and on a white background.
    pub fn decode_page(&mut self, page: Page) -> Result<Raster, ImageError> {
        self.select_directory(page.directory_offset);
        let decoder = self.create_decoder(page.decoder_byte_count)?;
        let mut image = DynamicImage::from_decoder(decoder).map_err(|error| self.convert_error(&error))?;
        image.apply_orientation(page.orientation);
        Ok(Raster::from_image(image))
    }
}
