//! The default precision and KV type.

use caldera_checkpoint::{Checkpoint, GeneratedShape, OpenOptions, WeightTypeMix, generate_model};
use caldera_kernels::KvType::{K8V8, K12V8, K16V16};
use caldera_kernels::WeightType::{self, BF16, Q4_0, Q4K, Q6K, Q8_0};
use caldera_model::Numerics;
use caldera_model::Precision::{High, Standard};

fn create_checkpoint(weight_types: &[WeightType], quantize: Option<WeightType>) -> Checkpoint {
    let weight_types = WeightTypeMix::Cycle(weight_types.to_vec());
    let shape = GeneratedShape { hidden_size: 256, weight_types, ..GeneratedShape::from_name("tiny-moe").unwrap() };
    let file = tempfile::NamedTempFile::new().unwrap();
    generate_model(&file, &shape, 1).unwrap();
    Checkpoint::open(&file, OpenOptions { quantize }).unwrap()
}

#[test]
fn default_precision_follows_most_weights() {
    for (weight_types, quantize, precision, kv_type) in [
        (&[Q4_0][..], None, Standard, K12V8),
        (&[Q4K, Q4K, Q6K, Q8_0], None, Standard, K12V8),
        (&[Q8_0, Q8_0, BF16, Q4K], None, High, K16V16),
        (&[BF16], None, High, K16V16),
        (&[BF16], Some(Q8_0), High, K16V16),
        (&[BF16], Some(Q4_0), Standard, K12V8),
        (&[Q4_0], Some(Q8_0), Standard, K12V8),
    ] {
        let numerics = Numerics::resolve(&create_checkpoint(weight_types, quantize), None, None).unwrap();
        assert_eq!(numerics, Numerics { precision, kv_type }, "{weight_types:?}, quantized to {quantize:?}");
    }
}

#[test]
fn settings_override_the_defaults() {
    let checkpoint = create_checkpoint(&[Q8_0], None);
    let precision = Some(" Standard".parse().unwrap());
    assert_eq!(
        Numerics::resolve(&checkpoint, precision, None).unwrap(),
        Numerics { precision: Standard, kv_type: K12V8 }
    );
    assert_eq!(Numerics::resolve(&checkpoint, None, Some(K8V8)).unwrap(), Numerics { precision: High, kv_type: K8V8 });
}
