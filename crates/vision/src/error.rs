//! Why an image is refused. No message has any of its content.

use crate::file::{MAX_IMAGE_COUNT, MAX_IMAGE_PIXEL_COUNT, MAX_SIDE_LENGTH};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ImageError {
    #[error("the data is no PNG, JPEG, WebP, GIF or TIFF file")]
    UnknownFormat,
    #[error("the {format} file is damaged or truncated")]
    Damaged { format: &'static str },
    #[error("the {format} file uses a compression or color type that is not supported; convert it to PNG")]
    Unsupported { format: &'static str },
    #[error(
        "the image has {width} x {height} pixels, and the limits are {MAX_IMAGE_PIXEL_COUNT} pixels and {MAX_SIDE_LENGTH} on a \
         side; reduce its resolution"
    )]
    TooManyPixels { width: u32, height: u32 },
    #[error("the TIFF file has more than {MAX_IMAGE_COUNT} pages")]
    TooManyPages,
    #[error("the saved pixels of an image do not match their digest or the model")]
    InvalidTile,
}
