//! Any name is refused, or gives a generated model within the limits.

#![no_main]

use caldera_checkpoint::GeneratedModel;

libfuzzer_sys::fuzz_target!(|options: &str| {
    if let Ok(model) = GeneratedModel::parse_name(format!("generated:{options}").as_ref()) {
        assert!((1..=GeneratedModel::MAX_LAYER_COUNT).contains(&model.unwrap().shape.layer_count));
    }
});
