//! Prepares a TIFF file for a decoder that reads only its first directory, and only bits in the usual order.

use std::io::Cursor;
use std::ops::Range;

use tiff::decoder::Decoder;
use tiff::tags::Tag;
use tiff::{TiffError, TiffResult};

use crate::error::ImageError;
use crate::file::MAX_IMAGE_COUNT;

/// The bit of `NewSubfileType` that marks a thumbnail.
const REDUCED_RESOLUTION_FLAG: u32 = 1;
/// The `FillOrder` of many scanners and fax machines: a byte starts with its lowest bit.
const REVERSED_FILL_ORDER: u16 = 2;
/// In the header of a file with 64-bit offsets.
const BIG_TIFF_VERSION: u8 = 43;

/// Returns the byte ranges of the current directory's pixels if their bits are reversed, or none.
fn list_reversed_ranges(decoder: &mut Decoder<Cursor<&[u8]>>) -> TiffResult<Vec<Range<u64>>> {
    if decoder.find_tag_unsigned(Tag::FillOrder)? != Some(REVERSED_FILL_ORDER) {
        return Ok(Vec::new());
    }
    let [offset_tag, count_tag] = match decoder.find_tag(Tag::TileOffsets)? {
        Some(_) => [Tag::TileOffsets, Tag::TileByteCounts],
        None => [Tag::StripOffsets, Tag::StripByteCounts],
    };
    let pairs = decoder.get_tag_u64_vec(offset_tag)?.into_iter().zip(decoder.get_tag_u64_vec(count_tag)?);
    Ok(pairs.map(|(offset, byte_count)| offset..offset.saturating_add(byte_count)).collect())
}

/// Returns the offset of each page's directory, and puts the bits of all pages in the usual order.
pub(crate) fn prepare_pages(bytes: &mut [u8]) -> Result<Vec<u64>, ImageError> {
    let damage = ImageError::Damaged { format: "TIFF" };
    let convert_error = |error| match error {
        TiffError::UnsupportedError(_) => ImageError::Unsupported { format: "TIFF" },
        _ => damage.clone(),
    };
    let mut decoder = Decoder::new(Cursor::new(&*bytes)).map_err(convert_error)?;
    let (mut offsets, mut reversed_ranges, mut reversed_byte_count) = (Vec::new(), Vec::new(), 0_u64);
    for index in 0.. {
        let flags: Option<u32> = decoder.find_tag_unsigned(Tag::NewSubfileType).map_err(convert_error)?;
        if flags.unwrap_or(0) & REDUCED_RESOLUTION_FLAG == 0 {
            offsets.extend(decoder.ifd_pointer().map(|pointer| pointer.0));
            for range in list_reversed_ranges(&mut decoder).map_err(convert_error)? {
                // Ranges that overlap could make the work quadratic.
                reversed_byte_count = reversed_byte_count.saturating_add((range.end - range.start).max(1));
                if range.end.max(reversed_byte_count) > bytes.len() as u64 {
                    return Err(damage);
                }
                reversed_ranges.push(range.start as usize..range.end as usize);
            }
        }
        // Each page may have a thumbnail.
        if offsets.len() > MAX_IMAGE_COUNT || index == 2 * MAX_IMAGE_COUNT {
            return Err(ImageError::TooManyPages);
        }
        if !decoder.more_images() {
            break;
        }
        decoder.next_image().map_err(convert_error)?;
    }
    reversed_ranges.into_iter().for_each(|range| bytes[range].iter_mut().for_each(|byte| *byte = byte.reverse_bits()));
    if offsets.is_empty() { Err(damage) } else { Ok(offsets) }
}

/// Makes the header point to the directory at `offset`, which is from `prepare_pages`.
pub(crate) fn select_directory(bytes: &mut [u8], offset: u64) {
    let is_little_endian = bytes.starts_with(b"II");
    let field = if bytes[2..4].contains(&BIG_TIFF_VERSION) { &mut bytes[8..16] } else { &mut bytes[4..8] };
    field.copy_from_slice(&offset.to_le_bytes()[..field.len()]);
    if !is_little_endian {
        field.reverse();
    }
}
