//! The options that name a model, and those that choose its arithmetic.

use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow};
use caldera_checkpoint::{Checkpoint, OpenOptions};
use caldera_hub::Content;
use caldera_kernels::{Kernels, KvType, WeightType};
use caldera_model::{Numerics, Precision};
use caldera_text::{TextModel, TextOptions};
use clap::Args;

#[derive(Args, Clone)]
pub struct ModelArguments {
    /// A GGUF file, a safetensors directory, a Hugging Face repository, or generated:SHAPE[,layers=N][,seed=N]
    #[arg(long, value_name = "PATH|hf:REPO|generated:SHAPE")]
    pub model: String,
    /// Quantize a safetensors model at load, for example to q8_0
    #[arg(long, value_name = "TYPE", value_parser = parse_weight_type)]
    pub quantize: Option<WeightType>,
}

impl ModelArguments {
    /// Downloads the model if necessary, and reads its headers.
    pub fn open(&self) -> Result<Checkpoint> {
        open_checkpoint(&resolve_model(&self.model)?, self.quantize)
    }
}

/// Returns a local path. Before it downloads any weight, it checks that the model and its tokenizer are supported.
pub fn resolve_model(source: &str) -> Result<PathBuf> {
    if source.starts_with("hf:") && !caldera_hub::is_cached(source)? {
        TextModel::load(&open_headers(source, None)?, TextOptions::default())?;
    }
    Ok(caldera_hub::resolve_model(source, Content::Weights)?)
}

/// Describes a model, and downloads none of its weights.
pub fn open_headers(source: &str, quantize: Option<WeightType>) -> Result<Checkpoint> {
    let path = caldera_hub::resolve_model(source, Content::Tokenizer)?;
    if path.is_dir() {
        Checkpoint::validate_config(&path)?;
    }
    Ok(Checkpoint::open_headers(caldera_hub::resolve_model(source, Content::Headers)?, OpenOptions { quantize })?)
}

pub fn open_checkpoint(path: &Path, quantize: Option<WeightType>) -> Result<Checkpoint> {
    Ok(Checkpoint::open(path, OpenOptions { quantize })?)
}

#[derive(Args, Clone, Default)]
pub struct KernelArguments {
    /// The rounding of activations and sums: standard or high. It affects the output [default: high if most weights
    /// have at least 8 bits]
    #[arg(long, value_name = "LEVEL")]
    pub precision: Option<Precision>,
    /// The format of the KV cache: k12v8, k8v8, k16v16 or all8. It affects the output [default: k12v8, or k16v16 with high
    /// precision]
    #[arg(long, value_name = "TYPE")]
    pub kv_type: Option<KvType>,
    /// portable, avx2, avx512 or neon. All give the same output [default: the fastest that the CPU supports]
    #[arg(long, value_name = "NAME")]
    pub kernels: Option<String>,
}

impl KernelArguments {
    pub fn resolve_numerics(&self, checkpoint: &Checkpoint) -> Result<Numerics> {
        Ok(Numerics::resolve(checkpoint, self.precision, self.kv_type)?)
    }

    pub fn select_kernels(&self) -> Result<Kernels> {
        self.kernels.as_deref().map_or(Ok(Kernels::detect()), Kernels::from_name).map_err(|error| anyhow!("{error}"))
    }
}

pub fn parse_weight_type(name: &str) -> Result<WeightType, String> {
    let found = WeightType::ALL.into_iter().find(|candidate| candidate.get_name().eq_ignore_ascii_case(name.trim()));
    found.ok_or_else(|| format!("use one of {}", WeightType::ALL.map(WeightType::get_name).join(", ")))
}
