//! Opens model files as they are published, and as they are damaged.

mod content_hash;
mod damaged_weights;
mod fixture;
mod fp8_layouts;
mod generator;
mod gguf_models;
mod gguf_parser;
mod safetensors_models;
mod split_files;
