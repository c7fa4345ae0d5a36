//! Stalls threads at random instructions, as a hypervisor does that runs another guest on their cores. It serves
//! benchmarks, and is fitted in journal/noise-emulation.md.
//!
//! A timer of the thread sends it a signal, whose handler spins for one stall and then sets the timer again.

use std::cell::Cell;
use std::io;
use std::time::{Duration, Instant};

use crate::ThreadPool;

/// A time slice of the host's scheduler. Stalls and the gaps between them are exponentially distributed.
const MEAN_STALL_DURATION: Duration = Duration::from_millis(3);

#[derive(Clone, Copy)]
struct StallState {
    timer: libc::timer_t,
    mean_gap: Duration,
    /// Of a SplitMix64 generator. A signal handler must not use one that allocates or locks.
    random_state: u64,
}

/// Deletes the timer when its thread ends.
struct TimerGuard;

thread_local! {
    static STATE: Cell<Option<StallState>> = const { Cell::new(None) };
    static TIMER_GUARD: TimerGuard = const { TimerGuard };
}

impl Drop for TimerGuard {
    fn drop(&mut self) {
        delete_timer();
    }
}

impl StallState {
    #[expect(clippy::disallowed_methods, reason = "the result only affects timing")]
    fn draw_duration(&mut self, mean: Duration) -> Duration {
        self.random_state = self.random_state.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let bits = (self.random_state ^ self.random_state >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        mean.mul_f64(-(((bits >> 32) as f64 + 0.5) / 2_f64.powi(32)).ln())
    }

    fn schedule_stall(mut self) {
        // A zero value would disarm the timer.
        let gap = self.draw_duration(self.mean_gap).max(Duration::from_micros(1));
        STATE.set(Some(self));
        // SAFETY: all-zero bytes are a valid `itimerspec`, and `timer` exists while `STATE` has it.
        unsafe {
            let mut value: libc::itimerspec = std::mem::zeroed();
            (value.it_value.tv_sec, value.it_value.tv_nsec) = (gap.as_secs() as _, gap.subsec_nanos().into());
            libc::timer_settime(self.timer, 0, &value, std::ptr::null_mut());
        }
    }
}

extern "C" fn run_stall(_signal: libc::c_int) {
    let Some(mut state) = STATE.get() else { return };
    let end = Instant::now() + state.draw_duration(MEAN_STALL_DURATION);
    while Instant::now() < end {
        std::hint::spin_loop();
    }
    state.schedule_stall();
}

fn delete_timer() {
    if let Some(state) = STATE.take() {
        // SAFETY: the timer was created by this thread, and `STATE` had its only handle.
        unsafe { libc::timer_delete(state.timer) };
    }
}

fn stall_current_thread(share: f64) -> io::Result<()> {
    delete_timer();
    let (mut timer, thread_id) = (std::ptr::null_mut(), rustix::thread::gettid().as_raw_pid());
    // SAFETY: all-zero bytes are valid for both structs. The handler only reads the clock, sets the timer, and accesses a
    // thread-local value that has no destructor.
    unsafe {
        let (mut action, mut event): (libc::sigaction, libc::sigevent) = std::mem::zeroed();
        (action.sa_sigaction, action.sa_flags) = (run_stall as *const () as usize, libc::SA_RESTART);
        (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_THREAD_ID, libc::SIGRTMIN());
        event.sigev_notify_thread_id = thread_id;
        if libc::sigaction(event.sigev_signo, &action, std::ptr::null_mut()) != 0
            || libc::timer_create(libc::CLOCK_MONOTONIC, &mut event, &mut timer) != 0
        {
            return Err(io::Error::last_os_error());
        }
    }
    TIMER_GUARD.with(|_| {});
    let mean_gap = MEAN_STALL_DURATION.mul_f64(((1.0 - share) / share).min(1e6));
    StallState { timer, mean_gap, random_state: crate::get_monotonic_ns() ^ (thread_id as u64) << 40 }.schedule_stall();
    Ok(())
}

/// Stalls each thread of `pool` independently for `share` of the time, until that thread ends. The calling thread is one
/// of them. `share` must be below 1, and 0 does nothing.
pub fn inject_thread_stalls(pool: &ThreadPool, share: f64) -> io::Result<()> {
    assert!((0.0..1.0).contains(&share), "share {share} is not in 0..1");
    if share == 0.0 {
        return Ok(());
    }
    let mut results: Vec<_> = (0..pool.get_thread_count()).map(|_| Ok(())).collect();
    pool.disable_adoption(|| pool.run_with(&mut results, |_, result| *result = stall_current_thread(share)));
    results.into_iter().collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PoolOptions;

    #[test]
    fn every_thread_of_the_pool_stalls_repeatedly() {
        let pool = ThreadPool::new(&PoolOptions::with_parked_threads(2));
        inject_thread_stalls(&pool, 0.5).unwrap();
        let deadline = Instant::now() + Duration::from_secs(60);
        let mut stall_counts = [0; 2];
        pool.run_with(&mut stall_counts, |_, stall_count| {
            // Only the handler advances the generator.
            let read_state = || std::hint::black_box(&STATE).get().unwrap().random_state;
            let mut last_state = read_state();
            while *stall_count < 5 && Instant::now() < deadline {
                *stall_count += usize::from(std::mem::replace(&mut last_state, read_state()) != last_state);
            }
        });
        assert_eq!(stall_counts, [5; 2]);
    }

    #[test]
    fn durations_have_the_requested_mean() {
        let mut state = StallState { timer: std::ptr::null_mut(), mean_gap: Duration::ZERO, random_state: 1 };
        let total: Duration = (0..100_000).map(|_| state.draw_duration(Duration::from_millis(3))).sum();
        assert!((297.0..303.0).contains(&total.as_secs_f64()), "{total:?}");
    }
}
