//! The multipliers of the n-gram hash. The model's files omit them: the publisher draws them with NumPy's default generator.

use rand_pcg::Pcg64;
use rand_pcg::rand_core::Rng;

use super::MAX_NGRAM_LENGTH;

const SEED_PER_LAYER: usize = 10_007;

/// Returns a hash function whose factor changes with each call.
fn create_hash(mut factor: u32, factor_step: u32) -> impl FnMut(u32) -> u32 {
    move |word| {
        let mixed = word ^ factor;
        factor = factor.wrapping_mul(factor_step);
        let product = mixed.wrapping_mul(factor);
        product ^ product >> 16
    }
}

/// Equals `numpy.random.default_rng(seed)`, which expands the seed with its `SeedSequence`.
fn create_generator(seed: u32) -> Pcg64 {
    let mut hash_input = create_hash(0x43b0_d7e5, 0x931e_8875);
    let mut pool = [seed, 0, 0, 0].map(&mut hash_input);
    for (source, target) in (0..16).map(|index| (index / 4, index % 4)).filter(|(source, target)| source != target) {
        let mixed =
            pool[target].wrapping_mul(0xca01_f9dd).wrapping_sub(hash_input(pool[source]).wrapping_mul(0x4973_f715));
        pool[target] = mixed ^ mixed >> 16;
    }
    let mut hash_output = create_hash(0x8b51_f9dd, 0x58f3_8ded);
    let [state, stream] = [(); 2].map(|()| {
        let words = pool.map(|word| u128::from(hash_output(word)));
        (words[0] | words[1] << 32) << 64 | words[2] | words[3] << 32
    });
    Pcg64::new(state, stream)
}

/// Returns odd numbers whose products with a class fit in 63 bits. `class_count` is from 1 to 2^24.
pub(super) fn draw_multipliers(layer_index: usize, class_count: usize) -> [u64; MAX_NGRAM_LENGTH] {
    let mut generator = create_generator((SEED_PER_LAYER * layer_index) as u32);
    let bound = i64::MAX as u64 / class_count as u64 / 2;
    // Lemire's method, which `Generator.integers` uses for a bound above 2^32.
    std::array::from_fn(|_| {
        loop {
            let product = u128::from(generator.next_u64()) * u128::from(bound);
            if product as u64 >= bound.wrapping_neg() % bound {
                return 2 * (product >> 64) as u64 + 1;
            }
        }
    })
}
