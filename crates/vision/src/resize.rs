//! Resampling with integer coefficients. It gives the pixels of Pillow 13, which Transformers uses.

use std::f64::consts::PI;

use crate::raster::Raster;

const FRACTION_BIT_COUNT: u32 = 22;
const ROUNDING_TERM: i32 = 1 << (FRACTION_BIT_COUNT - 1);

/// The source pixels of one target pixel along one axis.
struct Taps {
    first_index: usize,
    coefficients: Vec<i32>,
}

#[derive(Clone, Copy)]
pub enum Filter {
    Lanczos,
    Bicubic,
}

impl Filter {
    /// In pixels of the smaller image.
    fn get_radius(self) -> f64 {
        match self {
            Self::Lanczos => 3.0,
            Self::Bicubic => 2.0,
        }
    }

    fn compute_weight(self, offset: f64) -> f64 {
        let (x, compute_sinc) = (offset.abs(), |x: f64| if x == 0.0 { 1.0 } else { libm::sin(x * PI) / (x * PI) });
        match self {
            _ if x >= self.get_radius() => 0.0,
            Self::Lanczos => compute_sinc(x) * compute_sinc(x / self.get_radius()),
            Self::Bicubic if x < 1.0 => (1.5 * x - 2.5) * x * x + 1.0,
            Self::Bicubic => (((x - 5.0) * x + 8.0) * x - 4.0) * -0.5,
        }
    }
}

fn list_taps(source_length: usize, target_length: usize, filter: Filter) -> Vec<Taps> {
    let ratio = source_length as f64 / target_length as f64;
    let (radius, inverse_width) = (filter.get_radius() * ratio.max(1.0), 1.0 / ratio.max(1.0));
    let create_taps = |target_index: usize| {
        let center = (target_index as f64 + 0.5) * ratio;
        let indexes = (center - radius + 0.5) as usize..((center + radius + 0.5) as usize).min(source_length);
        let weights = Vec::from_iter(
            indexes.clone().map(|index| filter.compute_weight((index as f64 - center + 0.5) * inverse_width)),
        );
        let total: f64 = weights.iter().sum();
        let convert = |weight: &f64| (weight / total * f64::from(1 << FRACTION_BIT_COUNT)).round() as i32;
        Taps { first_index: indexes.start, coefficients: weights.iter().map(convert).collect() }
    };
    (0..target_length).map(create_taps).collect()
}

fn convert_sum(sum: i32) -> u8 {
    (sum >> FRACTION_BIT_COUNT).clamp(0, 255) as u8
}

fn resize_rows(plane: &[u8], width: usize, all_taps: &[Taps]) -> Vec<u8> {
    let mut output = Vec::with_capacity(plane.len() / width * all_taps.len());
    for row in plane.chunks_exact(width) {
        output.extend(all_taps.iter().map(|taps| {
            let terms = row[taps.first_index..].iter().zip(&taps.coefficients);
            convert_sum(terms.fold(ROUNDING_TERM, |sum, (&value, coefficient)| sum + i32::from(value) * coefficient))
        }));
    }
    output
}

fn resize_columns(plane: &[u8], width: usize, all_taps: &[Taps]) -> Vec<u8> {
    let (mut output, mut sums) = (Vec::with_capacity(all_taps.len() * width), vec![0; width]);
    for taps in all_taps {
        sums.fill(ROUNDING_TERM);
        for (row, &coefficient) in plane[taps.first_index * width..].chunks_exact(width).zip(&taps.coefficients) {
            for (sum, &value) in sums.iter_mut().zip(row) {
                *sum = sum.wrapping_add(i32::from(value).wrapping_mul(coefficient));
            }
        }
        output.extend(sums.iter().copied().map(convert_sum));
    }
    output
}

impl Raster {
    /// Resizes one axis after the other, and rounds to 8 bits after each. The rows are first, unless the height shrinks by over
    /// twice as many pixels as the width.
    pub fn resize(mut self, (width, height): (usize, usize), filter: Filter) -> Self {
        if width != self.width && self.height > height && self.height + 2 * width > height + 2 * self.width {
            let source_width = self.width;
            self = self.resize((source_width, height), filter);
        }
        if width != self.width {
            let taps = list_taps(self.width, width, filter);
            self.planes.iter_mut().for_each(|plane| *plane = resize_rows(plane, self.width, &taps));
        }
        if height != self.height {
            let taps = list_taps(self.height, height, filter);
            self.planes.iter_mut().for_each(|plane| *plane = resize_columns(plane, width, &taps));
        }
        Self { width, height, planes: self.planes }
    }
}
