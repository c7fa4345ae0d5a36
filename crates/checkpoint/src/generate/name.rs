//! Model names of the form `generated:SHAPE[,layers=N][,seed=N]`.

use std::path::Path;

use super::shape::GeneratedShape;
use super::source::GeneratedSource;
use crate::error::{Result, ensure, refusal};

const NAME_PREFIX: &str = "generated:";

/// A model that needs no file. It has the bytes that `generate_model` writes for `shape` and `seed`.
#[derive(Clone, Debug, PartialEq)]
pub struct GeneratedModel {
    pub shape: GeneratedShape,
    pub seed: u64,
}

fn strip_name_prefix(model: &Path) -> Option<String> {
    Some(model.to_str()?.trim().to_ascii_lowercase().strip_prefix(NAME_PREFIX)?.to_owned())
}

/// Returns whether `model` names a generated model, and is therefore not relative to any directory.
pub fn is_generated_model(model: &Path) -> bool {
    strip_name_prefix(model).is_some()
}

impl GeneratedModel {
    pub const MAX_LAYER_COUNT: usize = 4096;

    /// Returns `None` if `model` is a path.
    pub fn parse_name(model: &Path) -> Result<Option<Self>> {
        strip_name_prefix(model)
            .map(|text| Self::parse_options(&text).map_err(|error| error.add_path(model)))
            .transpose()
    }

    fn parse_options(text: &str) -> Result<Self> {
        let mut options = text.split(',').map(str::trim);
        let mut model = Self { shape: GeneratedShape::from_name(options.next().unwrap_or_default())?, seed: 0 };
        let mut keys = Vec::new();
        for option in options {
            let (key, value) = option.split_once('=').map_or((option, ""), |(key, value)| (key.trim(), value.trim()));
            ensure!(!keys.contains(&key), "{key} is given twice");
            keys.push(key);
            match key {
                "layers" => {
                    let count = value.parse().ok().filter(|count| (1..=Self::MAX_LAYER_COUNT).contains(count));
                    model.shape.layer_count = count
                        .ok_or_else(|| refusal!("layers is {value:?}, expected 1 to {}", Self::MAX_LAYER_COUNT))?;
                }
                "seed" => {
                    model.seed =
                        value.parse().map_err(|_| refusal!("seed is {value:?}, expected 0 to {}", u64::MAX))?;
                }
                _ => return Err(refusal!("unknown option {option:?}, expected layers=N or seed=N")),
            }
        }
        Ok(model)
    }

    pub(crate) fn create_source(&self) -> Result<GeneratedSource> {
        GeneratedSource::new(&self.shape, self.seed)
    }
}
