use proptest::prelude::*;
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{Rng, SeedableRng};
use sha2::{Digest, Sha256};

use super::*;
use crate::{Checkpoint, OpenOptions, WeightType};

/// The content hash of a generated model does not cover its weights, so a change here needs a new `DIGEST_CONTEXT`.
#[test]
fn every_range_has_the_bytes_of_the_golden_file() {
    for (name, weight_type, expected_sha256) in [
        ("tiny-moe", WeightType::Q4_0, "944ab6be14aec3ed"),
        ("tiny-sparse", WeightType::MXFP4, "d8ff1413fa5ea4ce"),
        ("full-width-draft", WeightType::Q6K, "76924e23eb228324"),
    ] {
        let weight_types = WeightTypeMix::Uniform(weight_type);
        let shape = GeneratedShape { weight_types, ..GeneratedShape::from_name(name).unwrap() };
        let file = tempfile::NamedTempFile::new().unwrap();
        generate_model(&file, &shape, 1).unwrap();
        let file_bytes = std::fs::read(&file).unwrap();
        assert_eq!(&format!("{:x}", Sha256::digest(&file_bytes))[..16], expected_sha256, "{name}");

        let source = GeneratedSource::new(&shape, 1).unwrap();
        let (mut rng, mut buffer) = (ChaCha8Rng::seed_from_u64(0), Vec::new());
        for _ in 0..500 {
            let start = rng.next_u32() as usize % file_bytes.len();
            let end = file_bytes.len().min(start + (rng.next_u32() >> (15 + rng.next_u32() % 17)) as usize);
            source.read_range(start as u64, end - start, &mut buffer).unwrap();
            assert!(buffer == file_bytes[start..end], "{name}, bytes {start}..{end}");
        }
    }
}

#[test]
fn content_hash_depends_on_the_model_and_not_on_the_spelling_of_its_name() {
    let get_hash = |name| Checkpoint::open(name, OpenOptions::default()).unwrap().get_content_hash(None).unwrap();
    assert_eq!(get_hash("generated:tiny"), get_hash("Generated:TINY, seed=0, Layers = 2 "));
    for name in ["generated:tiny,seed=1", "generated:tiny,layers=3", "generated:tiny-moe"] {
        assert_ne!(get_hash("generated:tiny"), get_hash(name), "{name}");
    }
}

#[test]
fn complete_model_opens_without_a_file() {
    let checkpoint = Checkpoint::open("generated:full-width,layers=96", OpenOptions::default()).unwrap();
    assert!(checkpoint.get_file_byte_count() > 560_000_000_000);
    let last_row = checkpoint.get_tensors().layers[95].experts[309].down.select_rows(7167..7168);
    assert!(last_row.read_values().unwrap().iter().any(|&value| value != 0.0));
}

#[test]
fn invalid_name_is_refused_with_its_cause() {
    for (name, expected_cause) in [
        ("generated:", "unknown model preset"),
        ("generated:tiny,layers=0", "expected 1 to 4096"),
        ("generated:tiny,seed=-1", "seed is \"-1\""),
        ("generated:tiny,seed=1,seed=2", "seed is given twice"),
        ("generated:tiny,width=3", "unknown option \"width=3\""),
    ] {
        let message = Checkpoint::open(name, OpenOptions::default()).unwrap_err().to_string();
        assert!(message.contains(name) && message.contains(expected_cause), "{message}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(0), ..Default::default() })]

    #[test]
    fn name_gives_its_layer_count_and_seed(layer_count in 0..5000usize, seed: u64) {
        let model = GeneratedModel::parse_name(format!("generated:tiny,seed={seed},layers={layer_count}").as_ref());
        let expected = (1..=4096).contains(&layer_count).then_some((layer_count, seed));
        prop_assert_eq!(model.ok().flatten().map(|model| (model.shape.layer_count, model.seed)), expected);
    }
}
