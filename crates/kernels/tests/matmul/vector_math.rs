use crate::support::{Configurations, Random, to_bits};

#[test]
fn exp_is_within_one_ulp() {
    let magnitudes = (1e-9f32.to_bits()..88.72f32.to_bits()).step_by(499).map(f32::from_bits);
    let inputs: Vec<f32> = magnitudes.flat_map(|value| [value, -value]).filter(|&value| value >= -86.5).collect();
    let outputs = Configurations::new().compute_everywhere("exp", |kernels, _| {
        let mut values = inputs.clone();
        kernels.exp_in_place(&mut values);
        values
    });
    for (input, actual) in inputs.into_iter().zip(outputs) {
        let error = (f64::from(actual) - libm::exp(input.into())).abs();
        assert!(error <= f64::from(actual.next_up() - actual), "exp({input}) = {actual}");
    }
}

#[test]
fn exp_is_defined_at_the_limits() {
    let actual = Configurations::new().compute_everywhere("exp", |kernels, _| {
        let mut values = [0.0, -0.0, -86.51, f32::MIN, f32::NEG_INFINITY, 88.73, f32::INFINITY, f32::NAN];
        kernels.exp_in_place(&mut values);
        to_bits(&values)
    });
    assert_eq!(actual, to_bits(&[1.0, 1.0, 0.0, 0.0, 0.0, f32::INFINITY, f32::INFINITY, f32::NAN]));
}

#[test]
fn reductions_follow_the_lane_order() {
    let (configurations, mut random) = (Configurations::new(), Random::new(9));
    for count in (0..50).chain([1000, 4099]) {
        let mut values = random.draw_values(count);
        let mut lanes = [0.0f32; 16];
        values.iter().enumerate().for_each(|(index, value)| lanes[index % 16] += value);
        for distance in [8, 4, 2, 1] {
            (0..distance).for_each(|index| lanes[index] += lanes[index + distance]);
        }
        assert_eq!(configurations.compute_everywhere("sum", |kernels, _| kernels.sum(&values)), lanes[0]);
        values.insert(count / 2, f32::NAN);
        let expected = values.iter().copied().fold(f32::NEG_INFINITY, f32::max);
        assert_eq!(configurations.compute_everywhere("max", |kernels, _| kernels.find_max(&values)), expected);
    }
}

#[test]
fn softplus_is_within_four_ulp() {
    let magnitudes = (1e-9f32.to_bits()..200f32.to_bits()).step_by(4999).map(f32::from_bits);
    let inputs: Vec<f32> = magnitudes.flat_map(|value| [value, -value]).filter(|&value| value >= -86.0).collect();
    let bits = Configurations::new().compute_everywhere("softplus", |kernels, _| {
        let mut values = [&inputs[..], &[f32::MIN, f32::INFINITY, f32::NAN]].concat();
        kernels.softplus_in_place(&mut values);
        to_bits(&values)
    });
    assert_eq!(bits[inputs.len()..], to_bits(&[0.0, f32::INFINITY, f32::NAN]));
    for (input, actual) in inputs.into_iter().zip(bits.into_iter().map(f32::from_bits)) {
        let error = (f64::from(actual) - libm::log1p(libm::exp(input.into()))).abs();
        assert!(error <= 4.0 * f64::from(actual.next_up() - actual), "softplus({input}) = {actual}");
    }
}
