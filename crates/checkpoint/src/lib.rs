//! Model files: GGUF (single or split), Transformers safetensors directories and generated models.
//!
//! [`Checkpoint::open`] reads headers only. It either binds every tensor to a role in the forward pass or refuses the
//! model by the name of the unsupported key or tensor.

mod architecture;
mod attention;
mod binding;
mod block_checksums;
mod checkpoint;
mod compressed;
mod config;
mod delta;
mod disk_file;
mod error;
mod file;
mod file_system;
mod fp8_layout;
mod generate;
pub mod gguf;
mod hash;
mod image_encoder;
mod manifest;
mod mixer_tensors;
mod ngrams;
mod parallel;
mod part;
mod placeholders;
mod quantize;
mod roles;
mod rope;
mod row_source;
mod separate_scales;
mod streams;
mod tensor;
mod text_files;
mod transformers;
mod zero_tail;

pub use architecture::Architecture;
pub use attention::{AttentionKind, IndexerConfig, LatentConfig, WindowConfig};
pub use caldera_kernels::WeightType;
pub use checkpoint::{Checkpoint, OpenOptions, TokenizerSource};
pub use compressed::{
    CompressedConfig, CompressedLayer, CompressedTensors, CompressorTensors, EntryOrigin, IndexerScope,
};
pub use config::{ExpertConfig, ModelConfig, Scoring};
pub use delta::{DeltaConfig, DeltaTensors};
pub use error::CheckpointError;
pub use generate::{
    GeneratedAttention, GeneratedModel, GeneratedNgrams, GeneratedShape, WeightTypeMix, generate_model,
    is_generated_model, list_router_gains,
};
pub use gguf::{Metadata, MetadataValue};
pub use image_encoder::{
    Activation, AffineTensors, EncoderConfig, EncoderLayerTensors, EncoderModel, NormTensors, StageTensors, Tiling,
};
pub use manifest::Manifest;
pub use mixer_tensors::*;
pub use ngrams::{MAX_NGRAM_LENGTH, NgramConfig, NgramTable, NgramTensors};
pub use parallel::run_in_parallel;
pub use part::ModelPart;
pub use roles::{LayerTensors, MlpTensors, ModelTensors, PredictionTensors};
pub use row_source::{RowSource, TensorArea};
pub use streams::{StreamConfig, StreamInput, StreamTensors};
pub use tensor::{ReadBuffers, Tensor};
pub use text_files::TextFiles;
