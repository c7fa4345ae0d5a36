//! Divides a lane's rows among the threads in proportion to their measured speed (journal/load-balance.md).

/// A thread with fewer rows would spend most of its time on reading the weights.
const MIN_ROW_COUNT: usize = 2;
/// The time that a thread needs whatever its row count, in rows. It is mostly the first read of the weights.
const FIXED_COST_ROW_COUNT: f64 = 1.0;
/// The weight of the last step in the speeds.
const SMOOTHING: f64 = 0.25;

pub struct RowBalancer {
    /// For each thread, its share of the rows per second of all threads.
    speeds: Vec<f64>,
    max_row_count: usize,
    /// Thread `i` has the rows from element `i` to element `i + 1`.
    row_bounds: Vec<usize>,
}

fn get_cost(row_count: usize) -> f64 {
    row_count as f64 + FIXED_COST_ROW_COUNT
}

impl RowBalancer {
    /// `max_row_count` is the limit for one thread.
    pub fn new(thread_count: usize, max_row_count: usize) -> Self {
        let speeds = vec![1.0 / thread_count as f64; thread_count];
        Self { speeds, max_row_count, row_bounds: vec![0; thread_count + 1] }
    }

    /// Returns whether `row_count` rows can be divided among the threads.
    pub fn supports_row_count(&self, row_count: usize) -> bool {
        (MIN_ROW_COUNT * self.speeds.len()..=self.max_row_count * self.speeds.len()).contains(&row_count)
    }

    /// Gives each row beyond the minimum to the thread that would finish it first, and returns the row bounds.
    pub fn assign_rows(&mut self, row_count: usize) -> &[usize] {
        let row_counts = &mut self.row_bounds[1..];
        row_counts.fill(MIN_ROW_COUNT);
        for _ in MIN_ROW_COUNT * row_counts.len()..row_count {
            let get_end_time = |&index: &usize| get_cost(row_counts[index] + 1) / self.speeds[index];
            // Of equal threads the last wins, because the first ones have the most links.
            let candidates = (0..row_counts.len()).rev().filter(|&index| row_counts[index] < self.max_row_count);
            let index = candidates.min_by(|left, right| get_end_time(left).total_cmp(&get_end_time(right)));
            row_counts[index.expect("row_count is supported")] += 1;
        }
        (1..self.row_bounds.len()).for_each(|index| self.row_bounds[index] += self.row_bounds[index - 1]);
        &self.row_bounds
    }

    pub fn get_row_bounds(&self) -> &[usize] {
        &self.row_bounds
    }

    /// `durations_ns` has the time that each thread spent on the rows of the last `assign_rows`.
    pub fn record_durations(&mut self, durations_ns: impl Iterator<Item = u64> + Clone) {
        let get_speed =
            |(bounds, duration_ns): (&[usize], u64)| get_cost(bounds[1] - bounds[0]) / duration_ns.max(1) as f64;
        let measured_speeds = self.row_bounds.windows(2).zip(durations_ns).map(get_speed);
        let total_speed: f64 = measured_speeds.clone().sum();
        for (speed, measured_speed) in self.speeds.iter_mut().zip(measured_speeds) {
            *speed += SMOOTHING * (measured_speed / total_speed - *speed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn balance_rows(balancer: &mut RowBalancer, row_count: usize, row_durations_ns: [u64; 3]) -> Vec<usize> {
        let mut row_counts = Vec::new();
        for _ in 0..20 {
            row_counts = balancer.assign_rows(row_count).windows(2).map(|bounds| bounds[1] - bounds[0]).collect();
            let costs = row_counts.iter().zip(row_durations_ns);
            balancer.record_durations(costs.map(|(&count, duration_ns)| (count as u64 + 1) * duration_ns));
        }
        row_counts
    }

    #[test]
    fn rows_follow_the_speeds_within_the_limits() {
        let mut balancer = RowBalancer::new(3, 20);
        assert_eq!(balance_rows(&mut balancer, 37, [200, 100, 100]), [7, 15, 15]);
        assert_eq!(balance_rows(&mut balancer, 37, [1_000_000, 100, 1000]), [2, 20, 15]);
        assert_eq!(balance_rows(&mut balancer, 60, [1_000_000, 100, 0]), [20, 20, 20]);
        assert_eq!(balance_rows(&mut balancer, 12, [100, 100, 100]), [4, 4, 4]);
        assert!(!balancer.supports_row_count(5) && !balancer.supports_row_count(61));
    }
}
