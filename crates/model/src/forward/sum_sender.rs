//! Runs the last product of a stage inside the reduction of its sums, which sends each range of columns when it is complete.

use std::sync::atomic::{AtomicUsize, Ordering};

use caldera_collective::{CollectiveError, Communicator, StripeBlocks, StripeWriter, SumShape};
use caldera_kernels::{StripeSink, StripeSums, StripedProduct};
use caldera_system::get_monotonic_ns;

use crate::layers::{LayerContext, ProductRunner};

pub struct SumSender<'a> {
    pub communicator: &'a mut Communicator,
    pub channel: usize,
    pub shape: SumShape,
    /// `None` until the product has run.
    pub result: Option<Result<(), CollectiveError>>,
}

struct LinkSink<'a, 'b, 'c> {
    writer: &'a mut StripeWriter<'b, 'c>,
    /// `Some` while this rank verifies its own sums.
    checked_stripe_count: Option<&'a AtomicUsize>,
}

impl StripeSink for LinkSink<'_, '_, '_> {
    fn write_stripe(&mut self, stripe_index: usize, sums: StripeSums, row_stride: usize, checksum: i64) {
        let blocks = match sums {
            StripeSums::Narrow(blocks) => StripeBlocks::Narrow(blocks),
            StripeSums::Wide(blocks) => StripeBlocks::Wide(blocks),
        };
        self.writer.write_stripe(stripe_index, blocks, row_stride, checksum);
        self.checked_stripe_count.iter().for_each(|count| _ = count.fetch_add(1, Ordering::Relaxed));
    }

    fn serve_links(&mut self) {
        self.writer.serve_links();
    }

    fn is_checking(&self) -> bool {
        self.checked_stripe_count.is_some()
    }
}

impl ProductRunner for SumSender<'_> {
    fn count_column_parts(&self) -> (usize, usize) {
        (self.communicator.count_ranges(&self.shape), self.communicator.count_column_buckets(&self.shape))
    }

    fn run_product(&mut self, context: &LayerContext, product: &StripedProduct) {
        let (flag, stripe_counter) = (context.shard.sum_mismatch_flag.as_ref(), AtomicUsize::new(0));
        let checked_stripe_count = flag.map(|_| &stripe_counter);
        let run_kernel = |writer: &mut StripeWriter| {
            product.run_thread(writer.get_thread_index(), &mut LinkSink { writer, checked_stripe_count })
        };
        let (start_ns, stripe_count) = (get_monotonic_ns(), product.get_stripe_count());
        let result =
            self.communicator.begin_reduction(context.pool, self.channel, &self.shape, stripe_count, &run_kernel);
        self.result = Some(result.map(|kernel_ns| {
            context.timer.borrow_mut().record_wait(get_monotonic_ns() - start_ns - kernel_ns);
        }));
        // A peer that has found the mismatch can close its link before `begin_reduction` returns.
        if let Some(flag) = flag.filter(|_| stripe_counter.load(Ordering::Relaxed) == stripe_count) {
            flag.record_check(product.are_sums_intact());
        }
    }
}
