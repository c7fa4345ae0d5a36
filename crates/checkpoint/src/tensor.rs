//! Tensor locations, and positioned reads of row and column ranges.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use caldera_kernels::{WeightType, dequantize_row, is_finite_row};

use crate::error::{Result, ensure, refusal};
use crate::file::SourceFile;
use crate::fp8_layout::infer_block_shape;
use crate::quantize::quantize_row;
use crate::row_source::{RowSource, TensorArea};
use crate::separate_scales::{Fp8Scales, NibbleScales, Quantization, SeparateScales, expand_exponents};

/// The safetensors types whose elements are not weights by themselves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RawType {
    Fp8,
    U8,
    I8,
    /// E8M0.
    Exponent,
    I32,
    I64,
}

impl RawType {
    fn get_byte_count(self) -> usize {
        match self {
            Self::Fp8 | Self::U8 | Self::I8 | Self::Exponent => 1,
            Self::I32 => 4,
            Self::I64 => 8,
        }
    }
}

/// One entry of a file's tensor directory.
#[derive(Clone, Debug, PartialEq)]
pub struct TensorEntry {
    pub name: String,
    pub stored_type: WeightType,
    /// If it is present, `stored_type` is F32.
    pub raw_type: Option<RawType>,
    /// Outermost dimension first, as in PyTorch.
    pub shape: Vec<usize>,
    /// From the start of the file.
    pub offset: u64,
}

impl TensorEntry {
    /// Returns the size of the tensor's data, after checking that its rows are whole blocks and that it is not empty.
    pub fn get_byte_count(&self) -> Result<u64> {
        let (name, shape) = (&self.name, &self.shape);
        let block_weight_count = self.stored_type.get_block_width();
        let column_count = shape.last().copied().unwrap_or(1);
        ensure!(
            column_count.is_multiple_of(block_weight_count),
            "tensor {name:?} has rows of {column_count} weights, not a multiple of its block size {block_weight_count}"
        );
        let weight_count = shape.iter().try_fold(1usize, |product, &size| product.checked_mul(size));
        match weight_count {
            Some(weight_count @ 1..0x1_0000_0000_0000) => Ok(match self.raw_type {
                Some(raw_type) => weight_count * raw_type.get_byte_count(),
                None => self.stored_type.get_row_byte_count(weight_count),
            } as u64),
            _ => Err(refusal!("tensor {name:?} has invalid shape {shape:?}")),
        }
    }

    pub(crate) fn validate_extent(&self, file_byte_count: u64) -> Result<()> {
        let end = self.offset.saturating_add(self.get_byte_count()?);
        ensure!(
            end <= file_byte_count,
            "the file is truncated: tensor {:?} ends at byte {end}, but the file has {file_byte_count} bytes",
            self.name
        );
        Ok(())
    }
}

/// Refuses tensors that share bytes, with which a small file could describe a model of any size.
pub(crate) fn validate_disjoint(entries: &[TensorEntry]) -> Result<()> {
    let mut entries: Vec<_> = entries.iter().collect();
    entries.sort_by_key(|entry| entry.offset);
    for pair in entries.windows(2) {
        let is_disjoint = pair[0].offset + pair[0].get_byte_count()? <= pair[1].offset;
        ensure!(is_disjoint, "the data of tensors {:?} and {:?} overlap", pair[0].name, pair[1].name);
    }
    Ok(())
}

/// The tensors of all of a model's files that no role has consumed yet.
#[derive(Default)]
pub(crate) struct TensorTable {
    entries: BTreeMap<String, (TensorEntry, Arc<SourceFile>)>,
    pub quantization: Quantization,
}

const FP8_SCALE_SUFFIX: &str = "_scale_inv";
const SCALE_SUFFIX: &str = "_scale";
const INT4_SUFFIX: &str = "_packed";
const INT4_SHAPE_SUFFIX: &str = "_shape";

/// Returns the name that DeepSeek gives to the E8M0 scales of the matrix `name`.
fn get_exponent_name(name: &str) -> String {
    format!("{}.scale", name.strip_suffix(".weight").unwrap_or(name))
}

impl TensorTable {
    pub fn insert(&mut self, entry: TensorEntry, file: &Arc<SourceFile>) -> Result<()> {
        match self.entries.insert(entry.name.clone(), (entry, file.clone())) {
            None => Ok(()),
            Some((entry, other_file)) => Err(refusal!(
                "tensor {:?} is in both {} and {}",
                entry.name,
                other_file.path.display(),
                file.path.display()
            )),
        }
    }

    /// The shape of an INT4 tensor is that of its packed words.
    pub fn get_shape(&self, name: &str) -> Option<&[usize]> {
        let entry = self.entries.get(name).or_else(|| self.entries.get(&format!("{name}{INT4_SUFFIX}")));
        entry.map(|(entry, _)| entry.shape.as_slice())
    }

    /// Returns the stored bytes of tensor `name`, or `None` if it is absent or its file has only a header.
    pub fn read_bytes(&self, name: &str) -> Result<Option<Vec<u8>>> {
        let Some((entry, file)) = self.entries.get(name).filter(|(_, file)| file.has_weights()) else {
            return Ok(None);
        };
        let mut bytes = Vec::new();
        file.read_range(entry.offset, entry.get_byte_count()? as usize, &mut bytes)?;
        Ok(Some(bytes))
    }

    /// Removes tensor `name`, which must have `shape`, and returns it with all outer dimensions flattened into rows.
    pub fn take(&mut self, name: &str, shape: &[usize]) -> Result<Tensor> {
        self.take_chunked(name, shape, 1)
    }

    /// Like `take`. If `chunk_count` exceeds 1, the matrix must be FP8, with separate blocks for that many equal chunks.
    pub fn take_chunked(&mut self, name: &str, shape: &[usize], chunk_count: usize) -> Result<Tensor> {
        let (&column_count, outer_shape) = shape.split_last().expect("every role has at least one dimension");
        let packed_name = format!("{name}{INT4_SUFFIX}");
        let stored_name = if self.entries.contains_key(&packed_name) { &packed_name } else { name };
        let raw_type = self.entries.get(stored_name).and_then(|(entry, _)| entry.raw_type);
        let (nibble_type, weights_per_element, group_size) = match (raw_type, self.quantization, stored_name == name) {
            (None, _, true) | (Some(RawType::Fp8), Quantization::Fp8 { .. }, true) => (None, 1, 1),
            (Some(RawType::U8), Quantization::Fp8 { has_mxfp4: true, .. }, true)
            | (Some(RawType::I8), Quantization::Fp8 { .. }, true) => (Some(WeightType::MXFP4), 2, 32),
            (Some(RawType::I32), Quantization::Int4 { group_size }, false) => (Some(WeightType::Q4_0), 8, group_size),
            _ => return Err(refusal!("the type of tensor {stored_name:?} does not match quantization_config")),
        };
        let (entry, file) =
            self.remove_entry(stored_name, &[outer_shape, &[column_count / weights_per_element]].concat())?;
        ensure!(
            column_count.is_multiple_of(group_size),
            "tensor {name:?} has rows of {column_count} weights, not a multiple of its group size {group_size}"
        );
        ensure!(
            chunk_count == 1 || raw_type == Some(RawType::Fp8),
            "tensor {name:?} must be FP8 as published, because the order of its rows is otherwise unknown"
        );
        let stored_type = nibble_type.unwrap_or(entry.stored_type);
        let mut tensor = Tensor::new(TensorEntry { stored_type, shape: shape.to_vec(), ..entry }, file);
        if nibble_type.is_some() {
            let scales = self.take_nibble_scales(name, &tensor, outer_shape, group_size)?;
            tensor.scales = Some(Arc::new(SeparateScales::Nibbles(scales)));
        } else if let (Some(_), Quantization::Fp8 { block_shape, .. }) = (raw_type, self.quantization) {
            let scales = self.take_fp8_scales(&tensor, outer_shape, block_shape, chunk_count)?;
            tensor.scales = Some(Arc::new(SeparateScales::Fp8(scales)));
            tensor.set_quantization(WeightType::Q8_0);
        }
        Ok(tensor)
    }

    fn remove_entry(&mut self, name: &str, shape: &[usize]) -> Result<(TensorEntry, Arc<SourceFile>)> {
        let (entry, file) = self.entries.remove(name).ok_or_else(|| refusal!("tensor {name:?} is missing"))?;
        ensure!(entry.shape == shape, "tensor {name:?} has shape {:?}, expected {shape:?}", entry.shape);
        Ok((entry, file))
    }

    fn take_fp8_scales(
        &mut self,
        tensor: &Tensor,
        outer_shape: &[usize],
        mut block_shape: [usize; 2],
        chunk_count: usize,
    ) -> Result<Fp8Scales> {
        let Tensor { name, offset: matrix_offset, column_count, .. } = tensor;
        let (row_count, stack_shape) = outer_shape.split_last().ok_or_else(|| refusal!("vector {name:?} is FP8"))?;
        let chunk_row_count = row_count / chunk_count;
        let get_grid = |[height, width]: [usize; 2]| {
            [stack_shape, &[chunk_count * chunk_row_count.div_ceil(height), column_count.div_ceil(width)]].concat()
        };
        // Under each name, a scale multiplies the stored value.
        let scale_names =
            [format!("{name}{FP8_SCALE_SUFFIX}"), format!("{name}{SCALE_SUFFIX}"), get_exponent_name(name)];
        let scale_name = scale_names.iter().find(|&name| self.entries.contains_key(name)).unwrap_or(&scale_names[0]);
        let exponents = self.entries.get(scale_name).filter(|(entry, _)| entry.raw_type == Some(RawType::Exponent));
        let has_exponents = exponents.is_some();
        // Each row of an n-gram table has its own scales.
        if exponents.is_some_and(|(entry, _)| entry.shape == get_grid([1, block_shape[1]])) {
            block_shape[0] = 1;
        }
        if let Some((entry, _)) = self.entries.get_mut(scale_name)
            && chunk_count == 1
            && entry.shape != get_grid(block_shape)
            && let Some(scale_shape) = entry.shape.strip_prefix(stack_shape)
            && let Some(inferred_shape) = infer_block_shape([*row_count, *column_count], scale_shape)
        {
            (block_shape, entry.shape) = (inferred_shape, get_grid(inferred_shape));
        }
        let scales = if has_exponents {
            let (entry, file) = self.remove_entry(scale_name, &get_grid(block_shape))?;
            Tensor { scales: Some(Arc::new(SeparateScales::Exponents)), ..Tensor::new(entry, file) }
        } else {
            let scales = self.take(scale_name, &get_grid(block_shape))?;
            ensure!(scales.scales.is_none(), "the scales of tensor {name:?} must be F32, F16, BF16 or F8_E8M0");
            scales
        };
        Ok(Fp8Scales {
            scales,
            block_shape,
            chunk_row_count,
            matrix_offset: *matrix_offset,
            column_count: *column_count,
        })
    }

    fn take_nibble_scales(
        &mut self,
        name: &str,
        tensor: &Tensor,
        outer_shape: &[usize],
        group_size: usize,
    ) -> Result<NibbleScales> {
        let shape = [outer_shape, &[tensor.column_count / group_size]].concat();
        let exponent_name = Some(get_exponent_name(name)).filter(|name| self.entries.contains_key(name));
        let (entry, file) =
            self.remove_entry(&exponent_name.unwrap_or_else(|| format!("{name}{SCALE_SUFFIX}")), &shape)?;
        let is_mxfp4 = tensor.stored_type == WeightType::MXFP4;
        let raw_type =
            entry.raw_type.map(|raw_type| if raw_type == RawType::Exponent { RawType::U8 } else { raw_type });
        ensure!(raw_type == is_mxfp4.then_some(RawType::U8), "the scales of tensor {name:?} have the wrong type");
        self.entries.remove(&format!("{name}{INT4_SHAPE_SUFFIX}"));
        let float_type = (!is_mxfp4).then_some(entry.stored_type);
        Ok(NibbleScales { file, offset: entry.offset, float_type, group_size, matrix_offset: tensor.offset })
    }

    /// Also removes the tensor's scales.
    pub fn discard(&mut self, name: &str) {
        for suffix in ["", FP8_SCALE_SUFFIX, SCALE_SUFFIX, INT4_SUFFIX, INT4_SHAPE_SUFFIX] {
            self.entries.remove(&format!("{name}{suffix}"));
        }
    }

    pub fn list_names(&self) -> impl Iterator<Item = &str> {
        self.entries.keys().map(String::as_str)
    }
}

/// A row-major matrix in a model file. A vector has one row.
#[derive(Clone, Debug)]
pub struct Tensor {
    /// The type that reads return. It differs from the type in the file after quantization at load.
    pub weight_type: WeightType,
    pub row_count: usize,
    pub column_count: usize,
    stored_type: WeightType,
    offset: u64,
    pub(crate) transposition: Option<Transposition>,
    scales: Option<Arc<SeparateScales>>,
    /// If the rows are not contiguous in the file, their contiguous runs.
    parts: Vec<Tensor>,
    pub(crate) name: Arc<str>,
    pub(crate) file: Arc<SourceFile>,
    /// The tensor of `Checkpoint::list_tensors` that has these rows, from its `first_row` on.
    pub(crate) index: usize,
    pub(crate) first_row: usize,
    /// Replaces `file` for reads.
    pub(crate) row_source: Option<Arc<dyn RowSource>>,
}

/// The rows of a tensor are columns of the matrix in the file.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Transposition {
    first_column: usize,
    column_count: usize,
}

/// Reusable memory for [`Tensor::read_rows`].
#[derive(Default)]
pub struct ReadBuffers {
    stored: Vec<u8>,
    values: Vec<f32>,
    converted: Vec<u8>,
}

impl Tensor {
    fn new(TensorEntry { name, stored_type, shape, offset, .. }: TensorEntry, file: Arc<SourceFile>) -> Self {
        let (&column_count, outer_shape) = shape.split_last().expect("every role has at least one dimension");
        Self {
            weight_type: stored_type,
            row_count: outer_shape.iter().product(),
            column_count,
            stored_type,
            offset,
            transposition: None,
            scales: None,
            parts: Vec::new(),
            name: name.into(),
            file,
            index: 0,
            first_row: 0,
            row_source: None,
        }
    }

    /// Returns the size of one row of `weight_type`.
    pub fn get_row_byte_count(&self) -> usize {
        self.weight_type.get_row_byte_count(self.column_count)
    }

    pub fn get_stored_row_byte_count(&self) -> usize {
        self.count_stored_bytes(self.column_count)
    }

    fn count_stored_bytes(&self, weight_count: usize) -> usize {
        match self.scales.as_deref() {
            None => self.stored_type.get_row_byte_count(weight_count),
            Some(SeparateScales::Fp8(_) | SeparateScales::Exponents) => weight_count,
            Some(SeparateScales::Nibbles(_)) => weight_count / 2,
        }
    }

    pub(crate) fn get_fp8_scales(&self) -> Option<&Fp8Scales> {
        if let Some(SeparateScales::Fp8(scales)) = self.scales.as_deref() { Some(scales) } else { None }
    }

    /// Returns the file and the byte range of the scales of 4-bit weights, if those are a tensor of their own.
    pub(crate) fn locate_nibble_scales(&self) -> Option<(&SourceFile, u64, usize)> {
        let Some(SeparateScales::Nibbles(scales)) = self.scales.as_deref() else { return None };
        let (offset, byte_count) = scales.locate_scales(self.offset, self.row_count * self.get_stored_row_byte_count());
        Some((&scales.file, offset, byte_count))
    }

    /// Joins at least one result of `select_rows` on the same tensor.
    pub(crate) fn concatenate(parts: Vec<Self>) -> Self {
        let (first, row_count) = (parts[0].clone(), parts.iter().map(|part| part.row_count).sum());
        if parts.len() == 1 { first } else { Self { row_count, parts, ..first } }
    }

    /// Returns whether the weights have at least 8 bits both in the file and after quantization at load.
    pub(crate) fn is_8_bit_or_wider(&self) -> bool {
        [self.stored_type, self.weight_type]
            .iter()
            .all(|format| format.get_block_byte_count() >= format.get_block_width())
    }

    pub fn get_file_offset(&self) -> u64 {
        self.offset
    }

    pub fn select_rows(&self, rows: Range<usize>) -> Self {
        assert!(rows.end <= self.row_count, "rows {rows:?} exceed row count {}", self.row_count);
        let (first_row, row_source) = (self.first_row + rows.start, self.row_source.clone());
        Self { index: self.index, first_row, row_source, ..self.select_stored_rows(rows) }
    }

    pub fn locate_area(&self, columns: Range<usize>) -> TensorArea {
        TensorArea { tensor_index: self.index, rows: self.first_row..self.first_row + self.row_count, columns }
    }

    /// A read of fewer rows costs as much as one of this many.
    pub fn get_row_alignment(&self) -> usize {
        self.row_source.as_ref().map_or(1, |source| source.get_row_alignment(self.index))
    }

    fn select_stored_rows(&self, rows: Range<usize>) -> Self {
        if let Some(first_part) = self.parts.first() {
            let (mut parts, mut first_row) = (Vec::new(), 0);
            for part in &self.parts {
                let clip_row = |row: usize| row.saturating_sub(first_row).min(part.row_count);
                parts.push(part.select_rows(clip_row(rows.start)..clip_row(rows.end)));
                first_row += part.row_count;
            }
            parts.retain(|part| part.row_count > 0);
            let tensor = if parts.is_empty() { first_part.select_rows(0..0) } else { Self::concatenate(parts) };
            return Self { weight_type: self.weight_type, ..tensor };
        }
        if let Some(transposition) = self.transposition {
            let transposition =
                Transposition { first_column: transposition.first_column + rows.start, ..transposition };
            return Self { transposition: Some(transposition), row_count: rows.len(), ..self.clone() };
        }
        let offset = self.offset + (rows.start * self.get_stored_row_byte_count()) as u64;
        Self { offset, row_count: rows.len(), ..self.clone() }
    }

    /// Makes one row of every `count` consecutive ones.
    pub(crate) fn join_rows(self, count: usize) -> Result<Self> {
        ensure!(self.scales.is_none(), "tensor {:?} must be F32, F16 or BF16", self.name);
        Ok(Self { row_count: self.row_count / count, column_count: self.column_count * count, ..self })
    }

    /// Quantized weights become F32, because their blocks cannot be transposed.
    pub(crate) fn transpose(self) -> Self {
        Self {
            weight_type: if self.stored_type.is_quantized() { WeightType::F32 } else { self.stored_type },
            row_count: self.column_count,
            column_count: self.row_count,
            transposition: Some(Transposition { first_column: 0, column_count: self.column_count }),
            ..self
        }
    }

    /// Makes reads return `weight_type` if the tensor is stored as floats and its rows are whole blocks.
    pub(crate) fn set_quantization(&mut self, weight_type: WeightType) {
        if !self.stored_type.is_quantized() && self.column_count.is_multiple_of(32) {
            self.weight_type = weight_type;
        }
    }

    /// Reads all rows, in the GGUF encoding of `weight_type`. Only the blocks that overlap `columns` are defined, so a
    /// rank converts no other rank's weights. Fails if one of those blocks has a NaN or an infinity.
    pub fn read_rows<'a>(&self, columns: Range<usize>, buffers: &'a mut ReadBuffers) -> Result<&'a [u8]> {
        let rows = self.convert_rows(columns.clone(), buffers)?;
        let block_byte_count = self.weight_type.get_block_byte_count();
        let start = columns.start / self.weight_type.get_block_width() * block_byte_count;
        let end = self.weight_type.get_row_byte_count(columns.end);
        let is_invalid = |row: &[u8]| !is_finite_row(self.weight_type, &row[start..end]);
        match rows.chunks_exact(self.get_row_byte_count()).position(is_invalid) {
            None => Ok(rows),
            Some(row_index) => Err(refusal!(
                "{}: tensor {:?} has a weight or scale that is NaN or infinite as {}, in the row at byte {}",
                self.file.path.display(),
                self.name,
                self.weight_type,
                self.select_rows(row_index..row_index + 1).offset
            )),
        }
    }

    /// Reads FP8 bytes, or else the GGUF encoding of `stored_type`. A transposed tensor reads its whole matrix.
    fn read_stored_weights(&self, bytes: &mut Vec<u8>) -> Result<()> {
        let row_count = self.transposition.map_or(self.row_count, |transposition| transposition.column_count);
        self.file.read_range(self.offset, self.count_stored_bytes(row_count * self.column_count), bytes)?;
        match self.scales.as_deref() {
            Some(SeparateScales::Nibbles(scales)) => scales.convert_rows(bytes, self.offset),
            Some(SeparateScales::Exponents) => {
                expand_exponents(bytes);
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// Like `read_rows`, but accepts any value.
    pub fn convert_rows<'a>(&self, columns: Range<usize>, buffers: &'a mut ReadBuffers) -> Result<&'a [u8]> {
        if let Some(source) = &self.row_source {
            let byte_count = self.row_count * self.get_row_byte_count();
            buffers.converted.resize(byte_count.max(buffers.converted.len()), 0);
            let rows = &mut buffers.converted[..byte_count];
            source.read_area(&self.locate_area(columns), rows, &mut buffers.stored)?;
            return Ok(rows);
        }
        if !self.parts.is_empty() {
            let mut rows = Vec::new();
            for part in &self.parts {
                rows.extend(
                    Self { weight_type: self.weight_type, ..part.clone() }.convert_rows(columns.clone(), buffers)?,
                );
            }
            buffers.converted = rows;
            return Ok(&buffers.converted);
        }
        let ReadBuffers { stored, values, converted } = buffers;
        self.read_stored_weights(stored)?;
        if let Some(Transposition { first_column, column_count }) = self.transposition {
            values.resize(column_count * self.column_count, 0.0);
            match self.get_fp8_scales() {
                Some(scales) => scales.decode_rows(stored, self.offset, 0..column_count, values)?,
                None => dequantize_row(self.stored_type, stored, values),
            }
            converted.clear();
            for column in first_column..first_column + self.row_count {
                let row: Vec<f32> = values[column..].iter().step_by(column_count).copied().collect();
                quantize_row(self.weight_type, &row, converted);
            }
            return Ok(converted);
        }
        let stored_row_byte_count = self.get_stored_row_byte_count();
        let output_type = self.weight_type;
        if self.stored_type == output_type && self.get_fp8_scales().is_none() {
            return Ok(stored);
        }
        let (start, end) = (columns.start / 32 * 32, columns.end.next_multiple_of(32).min(self.column_count));
        match self.get_fp8_scales() {
            Some(scales) => scales.decode_rows(stored, self.offset, start..end, values)?,
            None => {
                values.resize(self.row_count * (end - start), 0.0);
                let blocks = self.count_stored_bytes(start)..self.count_stored_bytes(end);
                for (row, target) in
                    stored.chunks_exact(stored_row_byte_count).zip(values.chunks_mut((end - start).max(1)))
                {
                    dequantize_row(self.stored_type, &row[blocks.clone()], target);
                }
            }
        }
        converted.clear();
        for (row_index, row) in values.chunks((end - start).max(1)).enumerate() {
            converted.resize(row_index * self.get_row_byte_count() + output_type.get_row_byte_count(start), 0);
            quantize_row(output_type, row, converted);
        }
        converted.resize(self.row_count * self.get_row_byte_count(), 0);
        Ok(converted)
    }

    /// Reads and decodes the whole tensor.
    pub fn read_values(&self) -> Result<Vec<f32>> {
        let mut values = vec![0.0; self.row_count * self.column_count];
        let mut buffers = ReadBuffers::default();
        dequantize_row(self.weight_type, self.read_rows(0..self.column_count, &mut buffers)?, &mut values);
        Ok(values)
    }
}
