//! Shapes that do not divide by the rank count give the logits of one rank, bit for bit.

use caldera_checkpoint::{Architecture, Checkpoint, GeneratedShape, OpenOptions, WeightTypeMix, generate_model};
use caldera_kernels::{Kernels, WeightType};
use caldera_model::{InProcessGroup, MAX_RANK_COUNT, Numerics, get_slice_width};

fn get_base_shape() -> GeneratedShape {
    GeneratedShape { vocabulary_size: 1003, ..GeneratedShape::from_name("tiny").unwrap() }
}

fn assert_equal_logits(shape: &GeneratedShape, rank_counts: impl IntoIterator<Item = usize>) {
    let file = tempfile::NamedTempFile::new().unwrap();
    generate_model(&file, shape, 1).unwrap();
    let checkpoint = Checkpoint::open(&file, OpenOptions::default()).unwrap();
    let token_ids: Vec<u32> = (0..70).map(|position| (1002 + position * 389) % 1003).collect();
    let compute_bits = |rank_count| {
        let group = InProcessGroup::load(&checkpoint, rank_count, 1, Kernels::detect(), Numerics::default()).unwrap();
        let logits = group.compute_logits(&token_ids, |position| position == 0 || position > 64).unwrap();
        assert!(logits.len() == 6 * 1003 && logits.iter().all(|logit| logit.is_normal()));
        logits.into_iter().map(f32::to_bits).collect::<Vec<_>>()
    };
    let expected = compute_bits(1);
    for rank_count in rank_counts {
        assert!(compute_bits(rank_count) == expected, "{rank_count} ranks differ for {shape:?}");
    }
}

#[test]
fn heads_need_not_divide() {
    for (head_count, kv_head_count, head_size) in [(32, 4, 32), (12, 4, 80), (9, 3, 64), (4, 4, 16), (3, 1, 128)] {
        assert_equal_logits(
            &GeneratedShape { head_count, kv_head_count, head_size, ..get_base_shape() },
            (2..=16).chain([24, MAX_RANK_COUNT]),
        );
    }
}

#[test]
fn last_slice_may_be_narrower() {
    assert_eq!(get_slice_width(3488), 64);
    assert_equal_logits(&GeneratedShape { ffn_size: 3488, ..get_base_shape() }, [3, 7, 8]);
}

#[test]
fn ranks_may_cut_the_blocks_of_every_weight_type() {
    let mixes =
        WeightType::ALL.map(WeightTypeMix::Uniform).into_iter().chain([WeightTypeMix::Cycle(WeightType::ALL.to_vec())]);
    for weight_types in mixes {
        let shape = GeneratedShape {
            architecture: Architecture::Glm4Moe,
            hidden_size: 256,
            ffn_size: 1536,
            expert_count: 3,
            weight_types,
            ..get_base_shape()
        };
        assert_equal_logits(&shape, [7, 8]);
    }
}

#[test]
fn every_architecture_splits_with_tied_embeddings() {
    for architecture in Architecture::ALL {
        assert_equal_logits(
            &GeneratedShape { architecture, has_tied_embeddings: true, ..get_base_shape() },
            [2, 5, 8, 16, MAX_RANK_COUNT],
        );
    }
}
