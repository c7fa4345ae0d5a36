//! Image input: from the bytes of a file to the rows that replace the embeddings of its placeholder tokens.
//!
//! The node that receives a call opens each `ImageFile`, plans its `ImageLayout`, and cuts it into `Tile`s. The request saves
//! those, so nothing after that depends on a decoder. Any rank can pass a tile through its `ImageEncoder`, with equal bits.

mod attachment;
mod encoder;
mod error;
mod file;
mod layout;
mod raster;
mod resize;
mod tiff_directories;

pub use attachment::{Attachment, Tile, TileDigest};
pub use caldera_checkpoint::EncoderConfig;
pub use encoder::{EncoderJob, ImageEncoder};
pub use error::ImageError;
pub use file::{ImageFile, MAX_IMAGE_COUNT, MAX_IMAGE_PIXEL_COUNT, Page};
pub use layout::ImageLayout;
pub use raster::Raster;
pub use resize::Filter;
