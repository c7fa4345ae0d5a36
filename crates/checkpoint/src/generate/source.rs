//! Computes any byte range of a generated GGUF file, in time proportional to its length.

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use super::shape::GeneratedShape;
use super::values::{JOB_ROW_COUNT, Recipe};
use super::{tensors, tokenizer};
use crate::error::{Result, refusal};
use crate::file::{ByteSource, Digest};
use crate::gguf::{Header, encode_header};

/// Change the version whenever an equal shape and seed give other bytes.
const DIGEST_CONTEXT: &str = "caldera generated model v1";

pub(crate) struct GeneratedSource {
    header_bytes: Vec<u8>,
    /// In file order.
    tensors: Vec<GeneratedTensor>,
    byte_count: u64,
    seed: u64,
    digest: Digest,
}

struct GeneratedTensor {
    recipe: Recipe,
    start_offset: u64,
    end_offset: u64,
    column_count: usize,
    first_job_index: u64,
}

impl GeneratedSource {
    pub(super) fn new(shape: &GeneratedShape, seed: u64) -> Result<Self> {
        shape.validate_distributions()?;
        let mut metadata = shape.build_metadata();
        tokenizer::add_tokenizer(&mut metadata, shape.vocabulary_size)?;
        let (entries, recipes): (_, Vec<_>) = tensors::list_tensors(shape).into_iter().unzip();
        let mut header = Header { metadata, tensors: entries };
        let (header_bytes, byte_count) = encode_header(&mut header)?;
        let (mut tensors, mut first_job_index) = (Vec::new(), 0);
        for (entry, recipe) in header.tensors.iter().zip(recipes) {
            let (&column_count, outer_shape) = entry.shape.split_last().expect("a tensor has a dimension");
            let (start_offset, end_offset) = (entry.offset, entry.offset + entry.get_byte_count()?);
            tensors.push(GeneratedTensor { recipe, start_offset, end_offset, column_count, first_job_index });
            first_job_index += outer_shape.iter().product::<usize>().div_ceil(JOB_ROW_COUNT) as u64;
        }
        let mut hasher = blake3::Hasher::new_derive_key(DIGEST_CONTEXT);
        hasher.update(&header_bytes).update(&seed.to_le_bytes());
        hasher.update(&shape.routing_skew.to_le_bytes()).update(&shape.successor_logit.to_le_bytes());
        Ok(Self { header_bytes, tensors, byte_count, seed, digest: hasher.finalize().into() })
    }
}

impl ByteSource for GeneratedSource {
    fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    fn read_range(&self, offset: u64, byte_count: usize, buffer: &mut Vec<u8>) -> Result<()> {
        let end = offset + byte_count as u64;
        buffer.clear();
        buffer.extend(self.header_bytes.iter().skip(offset as usize).take(byte_count));
        let first_index = self.tensors.partition_point(|tensor| tensor.end_offset <= offset);
        for tensor in self.tensors[first_index..].iter().take_while(|tensor| tensor.start_offset < end) {
            // Zeros align each tensor.
            buffer.resize(tensor.start_offset.saturating_sub(offset) as usize, 0);
            let row_byte_count = tensor.recipe.weight_type.get_row_byte_count(tensor.column_count);
            let [first_byte, end_byte] = [offset, end].map(|position| {
                (position.clamp(tensor.start_offset, tensor.end_offset) - tensor.start_offset) as usize
            });
            let rows = first_byte / row_byte_count..end_byte.div_ceil(row_byte_count);
            tensor.recipe.append_rows(rows, tensor.column_count, self.seed, tensor.first_job_index, buffer);
            // Only the first tensor of the range can start within a row, and `buffer` was empty before it.
            buffer.drain(..first_byte % row_byte_count);
        }
        buffer.resize(byte_count, 0);
        Ok(())
    }

    fn get_digest(&self, _: Option<&Path>, hashed_byte_count: &AtomicU64) -> Result<Digest> {
        hashed_byte_count.fetch_add(self.byte_count, Ordering::Relaxed);
        Ok(self.digest)
    }

    fn get_sha256(&self, _: Option<&Path>) -> Result<Digest> {
        Err(refusal!("a generated model has no file, and therefore no SHA-256"))
    }

    fn verify_unchanged(&self) -> Result<()> {
        Ok(())
    }
}

impl std::fmt::Debug for GeneratedSource {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("GeneratedSource").field("seed", &self.seed).finish_non_exhaustive()
    }
}
