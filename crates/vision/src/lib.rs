//! Image input: from the bytes of a file to the rows that replace the embeddings of its placeholder tokens.

mod attachment;

pub use attachment::{Attachment, Tile, TileDigest};
