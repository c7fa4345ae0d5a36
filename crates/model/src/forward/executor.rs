//! Runs the micro-batches of a step as futures on the driver thread, without a runtime. Kernels block and use all
//! threads, so only computation and transmission overlap.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::ops::Range;
use std::task::{Context, Poll, Waker};

use caldera_collective::{CollectiveError, Communicator, Wait};
use caldera_kernels::KvCache;
use caldera_system::ThreadPool;

use super::micro_batch::MicroBatch;
use super::{BatchLayout, BatchState, Segment, StepTimer, run_layers};
use crate::layers::{LayerContext, project_prediction_input};
use crate::{Assignment, ModelShard};

/// What one step works with. All ranks call the same methods with equal arguments.
pub struct Executor<'a> {
    pub shard: &'a ModelShard,
    pub pool: &'a ThreadPool,
    pub kv_cache: &'a mut KvCache,
    pub timer: &'a mut StepTimer,
    /// `None` if `shard` is the whole model. No method fails then.
    pub communicator: Option<&'a mut Communicator>,
    /// Its participants are the ranks that `communicator` reduces over.
    pub assignment: Assignment,
    /// Called before each collective.
    pub on_progress: &'a dyn Fn(),
}

impl<'a> Executor<'a> {
    /// Returns an executor without collectives, for a shard that is the whole model.
    pub fn with_single_rank(
        shard: &'a ModelShard,
        pool: &'a ThreadPool,
        kv_cache: &'a mut KvCache,
        timer: &'a mut StepTimer,
    ) -> Self {
        Self {
            shard,
            pool,
            kv_cache,
            timer,
            communicator: None,
            assignment: Assignment::default(),
            on_progress: &|| {},
        }
    }

    fn get_layer_context(&mut self) -> LayerContext<'_> {
        LayerContext {
            shard: self.shard,
            pool: self.pool,
            assignment: self.assignment,
            timer: RefCell::new(self.timer),
        }
    }

    /// Takes `segments` through all layers and the output head, and stores their KV.
    pub fn run_step(&mut self, batch: &mut BatchState, segments: &[Segment]) -> Result<(), CollectiveError> {
        self.begin_batch(batch, segments, self.choose_layout(segments));
        self.run_batches(&mut [(batch, 0..self.shard.config.layer_count)])?;
        self.compute_logits(batch);
        Ok(())
    }

    /// Like `run_step`, for the shard of `Checkpoint::get_prediction_model`. `hidden_states` has one row for each token:
    /// the result of `ModelShard::normalize_hidden_state` for the position before that token.
    pub fn run_prediction_step(
        &mut self,
        batch: &mut BatchState,
        segments: &[Segment],
        hidden_states: &[f32],
    ) -> Result<(), CollectiveError> {
        self.begin_batch(batch, segments, BatchLayout::default());
        for micro_batch in batch.get_micro_batches_mut() {
            let MicroBatch { residual, input, .. } = micro_batch;
            project_prediction_input(&self.get_layer_context(), &input.rows, hidden_states, residual.get_values_mut());
        }
        self.run_batches(&mut [(batch, 0..self.shard.config.layer_count)])?;
        self.compute_logits(batch);
        Ok(())
    }

    /// Returns the fastest layout for `segments`. It is equal on all ranks.
    pub fn choose_layout(&self, _segments: &[Segment]) -> BatchLayout {
        BatchLayout::default()
    }

    /// Replaces the rows of `batch` with the embeddings of `segments`, which it copies.
    pub fn begin_batch(&mut self, batch: &mut BatchState, segments: &[Segment], layout: BatchLayout) {
        batch.begin_rows(&self.get_layer_context(), segments, layout);
    }

    /// Takes each batch through its range of layers. While one waits for other ranks, another computes, and earlier
    /// batches have priority. No batch may read a KV page that another one writes.
    ///
    /// Panics unless each range starts at the next layer of its batch. After an error, every batch has to begin again.
    pub fn run_batches(&mut self, batches: &mut [(&mut BatchState, Range<usize>)]) -> Result<(), CollectiveError> {
        let layer_count = self.shard.config.layer_count;
        let shared = SharedState {
            layer_context: LayerContext {
                shard: self.shard,
                pool: self.pool,
                assignment: self.assignment,
                timer: RefCell::new(self.timer),
            },
            kv_cache: RefCell::new(self.kv_cache),
            communicator: self.communicator.as_deref_mut().map(RefCell::new),
            on_progress: self.on_progress,
            is_alone: Cell::new(false),
            has_progressed: Cell::new(false),
        };
        let attention_turns = vec![Cell::new((0, 0)); batches.len()];
        let mut futures = Vec::new();
        for ((batch, layers), attention_turn) in batches.iter_mut().zip(&attention_turns) {
            assert_eq!(batch.next_layer_index.take(), Some(layers.start), "the batch cannot run layers {layers:?}");
            attention_turn.set((layers.start, 0));
            let micro_batches = batch.get_micro_batches_mut();
            let micro_batch_count = micro_batches.len();
            for (micro_batch_index, micro_batch) in micro_batches.iter_mut().enumerate() {
                let task = TaskContext {
                    shared: &shared,
                    channel: futures.len(),
                    attention_turn,
                    micro_batch_index,
                    micro_batch_count,
                };
                futures.push(Box::pin(run_layers(task, micro_batch, layers.clone())));
            }
        }
        while !futures.is_empty() {
            shared.is_alone.set(futures.len() == 1);
            let mut index = 0;
            while let Some(future) = futures.get_mut(index) {
                match future.as_mut().poll(&mut Context::from_waker(Waker::noop()))? {
                    Poll::Ready(()) => {
                        drop(futures.remove(index));
                        shared.has_progressed.set(true);
                    }
                    Poll::Pending => index += 1,
                }
            }
            shared.poll_links()?;
        }
        drop(futures);
        for (batch, layers) in batches {
            batch.next_layer_index = Some(layers.end);
            if layers.contains(&(layer_count - 1)) {
                batch.get_micro_batches_mut().iter_mut().for_each(|micro_batch| micro_batch.finish_rows());
            }
        }
        Ok(())
    }

    /// Runs the output head on the output rows of a complete batch.
    pub fn compute_logits(&mut self, batch: &mut BatchState) {
        assert_eq!(batch.next_layer_index, Some(self.shard.config.layer_count), "the batch is not complete");
        let context = self.get_layer_context();
        batch.get_micro_batches_mut().iter_mut().for_each(|micro_batch| micro_batch.compute_logits(&context));
    }
}

/// What the futures of one `run_batches` call share. No borrow of a `RefCell` lasts across an `await`.
struct SharedState<'a> {
    layer_context: LayerContext<'a>,
    kv_cache: RefCell<&'a mut KvCache>,
    communicator: Option<RefCell<&'a mut Communicator>>,
    on_progress: &'a dyn Fn(),
    /// Whether only one future is left, which may then block in its collectives.
    is_alone: Cell<bool>,
    /// Whether a future may be able to continue without a new frame.
    has_progressed: Cell<bool>,
}

impl SharedState<'_> {
    /// Serves the links between two polls of the futures, and waits if none of those can continue.
    fn poll_links(&self) -> Result<(), CollectiveError> {
        let wait = if self.has_progressed.take() { Wait::None } else { Wait::BLOCKING };
        if let Some(communicator) = &self.communicator {
            communicator.borrow_mut().poll_links(self.layer_context.pool, wait)?;
            self.layer_context.record_part(|times| &mut times.wait_ns);
        }
        Ok(())
    }
}

/// The view of one micro-batch's future.
#[derive(Clone, Copy)]
pub(super) struct TaskContext<'a, 'b> {
    shared: &'a SharedState<'b>,
    channel: usize,
    /// The layer index and the micro-batch index of the batch's next attention.
    attention_turn: &'a Cell<(usize, usize)>,
    micro_batch_index: usize,
    micro_batch_count: usize,
}

impl<'a, 'b> TaskContext<'a, 'b> {
    pub fn get_layer_context(self) -> &'a LayerContext<'b> {
        &self.shared.layer_context
    }

    /// Calls `attend` once the earlier micro-batches have stored the layer's KV, because a prompt may span several.
    pub async fn run_in_row_order(self, layer_index: usize, attend: impl FnOnce(&mut KvCache)) {
        let is_ready = || self.attention_turn.get() == (layer_index, self.micro_batch_index);
        poll_fn(|_| if is_ready() { Poll::Ready(()) } else { Poll::Pending }).await;
        attend(&mut self.shared.kv_cache.borrow_mut());
        let next_index = (self.micro_batch_index + 1) % self.micro_batch_count;
        self.attention_turn.set((layer_index + usize::from(next_index == 0), next_index));
        self.shared.has_progressed.set(true);
    }

    pub fn read_kv(self, read: impl FnOnce(&KvCache)) {
        read(&self.shared.kv_cache.borrow());
    }

    /// Replaces `sums` by their sum over all ranks. A waiting thread calls `prefetch` until it returns false.
    pub async fn all_reduce(
        self,
        sums: &mut [i64],
        prefetch: &(dyn Fn(&KvCache, usize) -> bool + Sync),
    ) -> Result<(), CollectiveError> {
        (self.shared.on_progress)();
        let Some(communicator) = &self.shared.communicator else { return Ok(()) };
        let context = self.get_layer_context();
        poll_fn(|_| {
            let kv_cache: &KvCache = &self.shared.kv_cache.borrow();
            let idle = |thread_index| prefetch(kv_cache, thread_index);
            let wait = if self.shared.is_alone.get() { Wait::Blocking(&idle) } else { Wait::None };
            let poll = communicator.borrow_mut().poll_all_reduce(context.pool, self.channel, sums, wait);
            context.record_part(|times| &mut times.wait_ns);
            poll
        })
        .await
    }
}
