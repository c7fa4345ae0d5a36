use caldera_kernels::Kernels;
use caldera_sampling::{Sampler, SamplingParameters, TokenCounts};

fn create_logits(count: u32) -> Vec<f32> {
    (0..count).map(|index| (index.wrapping_mul(2_654_435_761) >> 20) as f32 / 400.0 - 5.0).collect()
}

fn sample_tokens(kernels: Kernels, logits: &[f32], parameters: &SamplingParameters, count: u32) -> Vec<u32> {
    let mut sampler = Sampler::new(kernels);
    (0..count).map(|index| sampler.sample_token(logits, parameters, index).expect("finite logits").token_id).collect()
}

/// The definition of the truncated distribution, by a full sort in f64.
fn compute_probabilities(logits: &[f32], parameters: &SamplingParameters) -> Vec<f64> {
    let weights: Vec<f64> = logits.iter().map(|&logit| libm::exp(f64::from(logit / parameters.temperature))).collect();
    let mut order: Vec<usize> = (0..logits.len()).collect();
    order.sort_by(|&left, &right| weights[right].total_cmp(&weights[left]));
    order.truncate(if parameters.top_k == 0 { logits.len() } else { parameters.top_k as usize });
    let nucleus_weight = f64::from(parameters.top_p) * order.iter().map(|&index| weights[index]).sum::<f64>();
    let (mut kept, mut kept_weight) = (vec![0.0; logits.len()], 0.0);
    for &index in &order {
        if kept_weight < nucleus_weight && weights[index] >= f64::from(parameters.min_p) * weights[order[0]] {
            kept[index] = weights[index];
            kept_weight += weights[index];
        }
    }
    kept.iter().map(|weight| weight / kept_weight).collect()
}

#[test]
fn frequencies_follow_the_truncated_distribution() {
    let (logits, draw_count) = (create_logits(1003), 40_000);
    for (top_k, top_p, min_p) in [(0, 1.0, 0.0), (0, 0.9, 0.0), (7, 1.0, 0.0), (0, 1.0, 0.3), (300, 0.8, 0.05)] {
        let parameters = SamplingParameters { temperature: 0.8, top_k, top_p, min_p, seed: 3, ..Default::default() };
        let mut counts = vec![0.0; logits.len()];
        for token_id in sample_tokens(Kernels::detect(), &logits, &parameters, draw_count) {
            counts[token_id as usize] += 1.0;
        }
        for (count, probability) in counts.into_iter().zip(compute_probabilities(&logits, &parameters)) {
            let expected_count = probability * f64::from(draw_count);
            let tolerance = if probability == 0.0 { 0.0 } else { 5.0 * expected_count.sqrt() + 3.0 };
            assert!((count - expected_count).abs() <= tolerance, "{top_k} {top_p} {min_p}: {count}, {expected_count}");
        }
    }
}

#[test]
fn seeded_tokens_equal_the_golden_values_on_every_kernel_set() {
    let logits = create_logits(1003);
    for kernels in Kernels::list_available() {
        let parameters = SamplingParameters { temperature: 0.7, ..Default::default() };
        assert_eq!(sample_tokens(kernels, &logits, &parameters, 6), [841, 796, 982, 762, 521, 741]);
        let parameters = SamplingParameters { top_p: 0.95, seed: 1, ..parameters };
        assert_eq!(sample_tokens(kernels, &logits, &parameters, 6), [453, 665, 453, 584, 309, 309]);
    }
}

#[test]
fn ties_go_to_the_lowest_token_id() {
    let mut logits = vec![-1.0; 700];
    (logits[650], logits[41]) = (0.0, -0.0);
    let top_1 = SamplingParameters { temperature: 1.0, top_k: 1, ..Default::default() };
    let top_p_0 = SamplingParameters { temperature: 1.0, top_p: 0.0, ..Default::default() };
    for parameters in [SamplingParameters::default(), top_1, top_p_0] {
        assert_eq!(sample_tokens(Kernels::detect(), &logits, &parameters, 3), [41; 3]);
    }
}

#[test]
fn a_non_finite_logit_yields_no_token() {
    for value in [f32::NAN, f32::INFINITY] {
        assert!(
            Sampler::new(Kernels::detect()).sample_token(&[0.0, value], &SamplingParameters::default(), 0).is_none()
        );
    }
}

#[test]
fn penalties_and_bias_change_the_token_but_not_the_logprobs() {
    let parameters = SamplingParameters {
        presence_penalty: 0.5,
        frequency_penalty: 0.4,
        logit_bias: vec![(1, -100.0)],
        top_logprob_count: Some(2),
        ..Default::default()
    };
    let logits = [libm::logf(0.5), libm::logf(0.3), libm::logf(0.2)];
    let (mut sampler, mut counts) = (Sampler::new(Kernels::detect()), TokenCounts::default());
    let mut sample = |generated: &[u32]| {
        sampler.sample_token(&logits, &counts.resolve_penalties(&parameters, generated), 0).unwrap()
    };
    assert_eq!(sample(&[0]).token_id, 0);
    let token = sample(&[0, 0]);
    let logprobs = token.logprobs.unwrap();
    assert_eq!(token.token_id, 2);
    assert!((logprobs.logprob - logits[2]).abs() < 1e-6);
    assert_eq!(logprobs.top_logprobs.iter().map(|entry| entry.0).collect::<Vec<_>>(), [0, 1]);
}
