//! Seeded property tests of the header parser.

use caldera_checkpoint::gguf::{Header, TensorEntry, encode_header, parse_header};
use caldera_checkpoint::{Metadata, MetadataValue, WeightType};
use proptest::collection::{btree_map, vec};
use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::test_runner::RngSeed;

fn generate_values<T: Into<MetadataValue> + Clone + std::fmt::Debug + 'static>(
    scalars: impl Strategy<Value = T> + 'static,
) -> BoxedStrategy<MetadataValue> {
    let scalars = scalars.boxed();
    prop_oneof![scalars.clone().prop_map(Into::into), vec(scalars, 0..5).prop_map(Into::into)].boxed()
}

fn generate_header() -> impl Strategy<Value = Header> {
    let values = prop_oneof![
        generate_values(any::<u8>()),
        generate_values(any::<i8>()),
        generate_values(any::<u16>()),
        generate_values(any::<i16>()),
        generate_values(any::<u32>()),
        generate_values(any::<i32>()),
        generate_values(any::<u64>()),
        generate_values(any::<i64>()),
        generate_values(any::<f32>()),
        generate_values(any::<f64>()),
        generate_values(any::<bool>()),
        generate_values(any::<String>()),
    ];
    let tensor =
        (".{0,20}", select(&WeightType::ALL), vec(1..4usize, 1..=4)).prop_map(|(name, weight_type, mut shape)| {
            *shape.last_mut().unwrap() *= weight_type.get_block_width();
            TensorEntry { name, stored_type: weight_type, raw_type: None, shape, offset: 0 }
        });
    (btree_map("[a-zA-Z._-]{0,12}", values, 0..8), vec(tensor, 1..5), 0..8u32).prop_map(
        |(values, tensors, alignment_shift)| {
            let mut metadata = Metadata::default();
            metadata.insert("general.alignment", 1u32 << alignment_shift);
            for (key, value) in values {
                metadata.insert(key, value);
            }
            Header { metadata, tensors }
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn parsing_inverts_encoding(mut header in generate_header()) {
        let (bytes, file_byte_count) = encode_header(&mut header).unwrap();
        prop_assert_eq!(parse_header(&bytes[..], file_byte_count).unwrap(), header);
    }

    #[test]
    fn every_truncation_is_reported(mut header in generate_header(), cut in any::<Index>()) {
        let (bytes, _) = encode_header(&mut header).unwrap();
        let last_tensor = header.tensors.last().unwrap();
        let data_end = (last_tensor.offset + last_tensor.get_byte_count().unwrap()) as usize;
        for byte_count in [cut.index(bytes.len()), cut.index(data_end)] {
            let error = parse_header(&bytes[..byte_count.min(bytes.len())], byte_count as u64).unwrap_err();
            prop_assert!(error.to_string().contains("truncated"), "{error}");
        }
    }

    #[test]
    fn corrupt_header_never_points_outside_the_file(mut header in generate_header(), edits in vec(any::<(Index, u8)>(), 1..4)) {
        let (mut bytes, file_byte_count) = encode_header(&mut header).unwrap();
        for (index, value) in edits {
            *index.get_mut(&mut bytes) = value;
        }
        for tensor in parse_header(&bytes[..], file_byte_count).map_or(Vec::new(), |header| header.tensors) {
            prop_assert!(tensor.offset + tensor.get_byte_count().unwrap() <= file_byte_count);
        }
    }
}
