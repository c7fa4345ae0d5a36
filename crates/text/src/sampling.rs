//! The values of the sampling parameters that a request omits.

use std::fmt;

use caldera_checkpoint::Metadata;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::error::TextLoadError;

/// (name in `generation_config.json`, the value that has no effect).
const UNSUPPORTED_CONFIG_SAMPLERS: [(&str, f64); 5] = [
    ("typical_p", 1.0),
    ("epsilon_cutoff", 0.0),
    ("eta_cutoff", 0.0),
    ("no_repeat_ngram_size", 0.0),
    ("num_beams", 1.0),
];
/// (GGUF key, the value that has no effect).
const UNSUPPORTED_GGUF_SAMPLERS: [(&str, f64); 2] =
    [("general.sampling.xtc_probability", 0.0), ("general.sampling.mirostat", 0.0)];

/// The fields have the names and ranges of the request parameters. `None` selects the API's own default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SamplingDefaults {
    pub temperature: Option<f64>,
    pub top_p: Option<f64>,
    pub top_k: Option<i64>,
    pub min_p: Option<f64>,
    pub presence_penalty: Option<f64>,
    pub frequency_penalty: Option<f64>,
    pub repetition_penalty: Option<f64>,
}

impl SamplingDefaults {
    /// Returns (name, value, minimum, maximum) for each value that is set.
    fn list_values(&self) -> impl Iterator<Item = (&'static str, f64, f64, f64)> {
        let fields = [
            ("temperature", self.temperature, 0.0, 2.0),
            ("top_p", self.top_p, 0.0, 1.0),
            ("top_k", self.top_k.map(|count| count as f64), -1.0, u32::MAX.into()),
            ("min_p", self.min_p, 0.0, 1.0),
            ("presence_penalty", self.presence_penalty, -2.0, 2.0),
            ("frequency_penalty", self.frequency_penalty, -2.0, 2.0),
            ("repetition_penalty", self.repetition_penalty, 0.1, 10.0),
        ];
        fields.into_iter().filter_map(|(name, value, minimum, maximum)| Some((name, value?, minimum, maximum)))
    }

    /// Returns a message that names the first value that is out of range.
    pub fn validate_ranges(&self) -> Result<(), String> {
        match self.list_values().find(|&(_, value, minimum, maximum)| !(minimum..=maximum).contains(&value)) {
            Some((name, value, minimum, maximum)) => {
                Err(format!("{name} is {value}, and must be from {minimum} to {maximum}"))
            }
            None => Ok(()),
        }
    }
}

/// Shows the values with the precision of the sampler, so that equal texts mean equal behaviour.
impl fmt::Display for SamplingDefaults {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let values: Vec<_> = self.list_values().map(|(name, value, ..)| format!("{name}={}", value as f32)).collect();
        formatter.write_str(&if values.is_empty() { "none".into() } else { values.join(" ") })
    }
}

/// What a model's files say about sampling.
#[derive(Default)]
pub(crate) struct DeclaredSampling {
    defaults: SamplingDefaults,
    pub unsupported_names: Vec<&'static str>,
}

impl DeclaredSampling {
    /// `config` is the content of `generation_config.json`, or `null`.
    pub(crate) fn from_generation_config(config: &Value) -> Result<Self, TextLoadError> {
        let read_number = |name: &str| match &config[name] {
            Value::Null => Ok(None),
            value => value.as_f64().map(Some).ok_or_else(|| TextLoadError::UnreadableFile {
                path: "generation_config.json".into(),
                cause: format!("{name} is not a number"),
            }),
        };
        let defaults = SamplingDefaults {
            temperature: if config["do_sample"] == false { Some(0.0) } else { read_number("temperature")? },
            top_p: read_number("top_p")?,
            top_k: read_number("top_k")?.map(|count| count as i64),
            min_p: read_number("min_p")?,
            presence_penalty: read_number("presence_penalty")?,
            frequency_penalty: read_number("frequency_penalty")?,
            repetition_penalty: read_number("repetition_penalty")?,
        };
        let unsupported_names = list_enabled_samplers(&UNSUPPORTED_CONFIG_SAMPLERS, |name| config[name].as_f64());
        Ok(Self { defaults, unsupported_names })
    }

    pub(crate) fn from_metadata(metadata: &Metadata) -> Result<Self, TextLoadError> {
        let defaults = SamplingDefaults {
            // In llama.cpp, a negative temperature is greedy too.
            temperature: metadata.get_float("general.sampling.temp")?.map(|temperature| temperature.max(0.0)),
            top_p: metadata.get_float("general.sampling.top_p")?,
            top_k: metadata.get_integer("general.sampling.top_k")?,
            min_p: metadata.get_float("general.sampling.min_p")?,
            repetition_penalty: metadata.get_float("general.sampling.penalty_repeat")?,
            ..SamplingDefaults::default()
        };
        let read_number = |key: &str| {
            metadata.get_float(key).ok().flatten().or_else(|| Some(metadata.get_integer(key).ok()?? as f64))
        };
        Ok(Self { defaults, unsupported_names: list_enabled_samplers(&UNSUPPORTED_GGUF_SAMPLERS, read_number) })
    }

    pub(crate) fn apply_overrides(&self, overrides: &SamplingDefaults) -> Result<SamplingDefaults, TextLoadError> {
        let merged = SamplingDefaults {
            temperature: overrides.temperature.or(self.defaults.temperature),
            top_p: overrides.top_p.or(self.defaults.top_p),
            top_k: overrides.top_k.or(self.defaults.top_k),
            min_p: overrides.min_p.or(self.defaults.min_p),
            presence_penalty: overrides.presence_penalty.or(self.defaults.presence_penalty),
            frequency_penalty: overrides.frequency_penalty.or(self.defaults.frequency_penalty),
            repetition_penalty: overrides.repetition_penalty.or(self.defaults.repetition_penalty),
        };
        merged.validate_ranges().map(|()| merged).map_err(TextLoadError::InvalidSamplingDefault)
    }
}

fn list_enabled_samplers(
    samplers: &[(&'static str, f64)],
    read_number: impl Fn(&str) -> Option<f64>,
) -> Vec<&'static str> {
    let is_enabled =
        |(name, neutral_value): &&(&str, f64)| read_number(name).is_some_and(|value| value != *neutral_value);
    samplers.iter().filter(is_enabled).map(|&(name, _)| name).collect()
}
