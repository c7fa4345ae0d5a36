//! Times `Kernels::attend` on several ranks at once, and compares it with the machine's measured limits.
//!
//! Usage: `attention_roofline [RANK_COUNT [THREAD_COUNT [KV_TYPE [KERNEL_SET [CASE_SUBSTRING]]]]]`
//!
//! Each rank is a thread pool with its own cache. The memory limit is the time in which the same threads only read the
//! same KV bytes. The arithmetic limit is the time of the multiply-adds alone, at the measured rate of
//! `vpdpwssd`, which `vpdpbusd` shares; it is omitted without AVX-512 VNNI. The roofline is the greater of the two.

use std::error::Error;
use std::sync::Barrier;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use caldera_kernels::{
    ActivationForms, Activations, AttentionInput, AttentionPlan, AttentionSequence, AttentionShape, Kernels, KvCache,
    KvLayer, KvShape, KvType, PAGE_TOKEN_COUNT, Rope, RopeLayout,
};
use caldera_system::{PoolOptions, SystemThread, ThreadPool, WaitPolicy, load_into_cache, prefetch_into_l1};
use rand::RngExt;

const MEASUREMENT_TIME: Duration = Duration::from_millis(40);
/// The KV bytes per rank over which the calls cycle, so that they do not come from a cache.
const WORKING_SET_BYTE_COUNT: usize = 48 << 20;
const MAX_LAYER_COUNT: usize = 96;
/// What one thread can prefetch during an all-reduce.
const PREFETCH_BYTE_COUNT: usize = 640 << 10;

#[derive(Clone, Copy)]
struct Request {
    /// Requests with equal document IDs share the pages of their documents.
    document_id: usize,
    document_token_count: usize,
    position: usize,
    row_count: usize,
    head_count: usize,
}

struct Case {
    name: String,
    head_size: usize,
    group_size: usize,
    requests: Vec<Request>,
}

/// Returns the decode requests of one of two replicas, which computes every second document.
fn create_decode_requests(documents: &[(usize, usize)], row_count: usize, group_size: usize) -> Vec<Request> {
    let create_request = |&(document_id, document_token_count): &(usize, usize)| Request {
        document_id,
        document_token_count,
        position: document_token_count + 135,
        row_count,
        head_count: if document_id % 2 == 0 { group_size } else { 0 },
    };
    documents.iter().map(create_request).collect()
}

fn list_cases() -> Vec<Case> {
    let number_documents = |lengths: &[usize]| lengths.iter().copied().enumerate().collect::<Vec<_>>();
    let drafting =
        number_documents(&[8192, 4096, 2048, 2048, 1024, 1024, 1024, 768, 512, 512, 512, 384, 256, 256, 128, 128]);
    let mut long_documents =
        number_documents(&[20011, 12345, 9001, 7019, 5003, 4099, 3001, 2503, 1801, 1201, 701, 333]);
    long_documents.extend([0, 0, 1, 4].map(|document_id| long_documents[document_id]));
    let mut one_long = number_documents(&[64; 16]);
    one_long[0].1 = 64_000 - 136;

    let mut cases = Vec::new();
    for (head_size, group_size) in [(32, 4), (128, 16)] {
        let mut push_case = |name: &str, requests| {
            cases.push(Case { name: format!("head {head_size}, {name}"), head_size, group_size, requests });
        };
        let create_prefill = |row_count, position| Request {
            document_id: 99,
            document_token_count: 0,
            position,
            row_count,
            head_count: group_size / 2,
        };
        push_case("single", create_decode_requests(&[(0, 128)], 1, group_size));
        push_case("short-16", create_decode_requests(&number_documents(&[64; 16]), 1, group_size));
        push_case("drafting", create_decode_requests(&drafting, 1, group_size));
        push_case("long-documents", create_decode_requests(&long_documents, 1, group_size));
        push_case("64k and 15 short", create_decode_requests(&one_long, 1, group_size));
        push_case("64k and 15 short, half of the heads", create_decode_requests(&one_long, 1, group_size / 2));
        push_case("drafting, 4 rows each", create_decode_requests(&drafting, 4, group_size));
        for (row_count, position) in [(40, 750), (64, 2000)] {
            let requests =
                [create_decode_requests(&drafting, 1, group_size), vec![create_prefill(row_count, position)]];
            push_case(&format!("drafting and {row_count} rows at {position}"), requests.concat());
        }
        for (row_count, position) in [(64, 0), (512, 0), (512, 1536), (16, 20_000), (128, 20_000)] {
            push_case(&format!("{row_count} rows at {position}"), vec![create_prefill(row_count, position)]);
        }
    }
    cases
}

/// Returns the page table of each request, and the page count.
fn allocate_pages(requests: &[Request]) -> (Vec<Vec<u32>>, usize) {
    let (mut tables, mut page_count) = (Vec::<Vec<u32>>::new(), 0);
    for request in requests {
        let parent = requests.iter().zip(&tables).find(|(other, _)| other.document_id == request.document_id);
        let shared_count = request.document_token_count / PAGE_TOKEN_COUNT;
        let mut table = parent.map_or(Vec::new(), |(_, table)| table[..shared_count].to_vec());
        table.resize_with((request.position + request.row_count).div_ceil(PAGE_TOKEN_COUNT), || {
            page_count += 1;
            page_count - 1
        });
        tables.push(table);
    }
    (tables, page_count as usize)
}

struct Rank<'a> {
    kernels: Kernels,
    kv_type: KvType,
    pool: ThreadPool,
    /// Starts each measurement on all ranks at once.
    barrier: &'a Barrier,
}

/// Microseconds per call.
struct Timings {
    cold: f64,
    prefetched: f64,
    memory_limit: f64,
    arithmetic_limit: f64,
    byte_count: f64,
}

impl Rank<'_> {
    /// Returns the mean microseconds that `call(call_index)` reports, counted from the start time that it returns.
    fn measure_calls(&self, mut call: impl FnMut(usize) -> Instant) -> f64 {
        self.barrier.wait();
        let (start, mut total, mut call_count) = (Instant::now(), Duration::ZERO, 0);
        while start.elapsed() < MEASUREMENT_TIME {
            total += call(call_count).elapsed();
            call_count += 1;
        }
        total.as_secs_f64() * 1e6 / call_count as f64
    }

    fn measure_case(&self, case: &Case) -> Timings {
        let &Case { head_size, group_size, ref requests, .. } = case;
        let (kv_type, pool, thread_count) = (self.kv_type, &self.pool, self.pool.get_thread_count());
        let (tables, page_count) = allocate_pages(requests);
        let layer = KvLayer::Grouped { head_size };
        let layer_count =
            (2 * WORKING_SET_BYTE_COUNT).div_ceil(page_count * layer.get_page_byte_count(kv_type)).min(MAX_LAYER_COUNT);
        let shape = KvShape { kv_type, kv_head_count: 1, layers: vec![layer; layer_count] };
        let mut cache = KvCache::new(shape, page_count).expect("cannot allocate the cache");
        let frequencies =
            (0..head_size / 2).map(|index| libm::pow(1e6, -2.0 * index as f64 / head_size as f64)).collect();
        let mut plan = AttentionPlan::new(AttentionShape {
            head_size,
            query_head_kv_heads: vec![0; group_size],
            kv_head_count: 1,
            kv_type,
            score_scale: 1.0 / (head_size as f32).sqrt(),
            rope: Rope::new(RopeLayout::Halves, frequencies, 1.0),
        });
        let qkv: Vec<f32> =
            (0..512 * (group_size + 2) * head_size).map(|_| rand::rng().random_range(-2.0..2.0)).collect();
        let input = AttentionInput { qkv: &qkv, is_rotated: true, ..AttentionInput::default() };
        let mut output =
            Activations::new(512, group_size * head_size, ActivationForms { float: false, ..ActivationForms::ALL });

        // Fill page 0 of each layer, and copy it to all other pages.
        let first_page =
            AttentionSequence { pages: &[0], first_position: 0, first_row: 0, row_count: 64, query_heads: 0..0 };
        plan.prepare(&[first_page], thread_count);
        for layer_index in 0..layer_count {
            self.kernels.attend(pool, &mut plan, &mut cache, layer_index, input, &mut output);
        }
        (1..page_count as u32).for_each(|page| cache.copy_page(0, page));

        let (mut sequences, mut first_row, mut product_count) = (Vec::new(), 0, 0);
        for (&Request { position, row_count, head_count, .. }, pages) in requests.iter().zip(&tables) {
            let query_heads = 0..head_count;
            sequences.push(AttentionSequence { pages, first_position: position, first_row, row_count, query_heads });
            first_row += row_count;
            product_count += head_count * head_size * row_count * (2 * position + row_count + 1);
        }
        plan.prepare(&sequences, thread_count);

        let [cold, prefetched] = [false, true].map(|is_prefetched| {
            self.measure_calls(|call_index| {
                if is_prefetched {
                    let (plan, cache) = (&plan, &cache);
                    pool.run(|thread_index| {
                        let mut byte_count = 0;
                        plan.visit_kv_bytes(cache, call_index % layer_count, thread_index, |bytes| {
                            load_into_cache(bytes);
                            byte_count += bytes.len();
                            byte_count < PREFETCH_BYTE_COUNT
                        });
                    });
                }
                let start = Instant::now();
                self.kernels.attend(pool, &mut plan, &mut cache, call_index % layer_count, input, &mut output);
                start
            })
        });

        // Each distinct page once, in address order: independent of the schedule under test.
        let mut pages_by_layer = vec![Vec::new(); layer_count];
        for (layer_index, pages) in pages_by_layer.iter_mut().enumerate() {
            for thread_index in 0..thread_count {
                plan.visit_kv_bytes(&cache, layer_index, thread_index, |bytes| {
                    pages.push(bytes);
                    true
                });
            }
            pages.sort_by_key(|bytes: &&[u8]| (bytes.as_ptr(), std::cmp::Reverse(bytes.len())));
            pages.dedup_by(|later, earlier| earlier.as_ptr_range().contains(&later.as_ptr()));
        }
        let memory_limit = self.measure_calls(|call_index| {
            let (start, pages) = (Instant::now(), &pages_by_layer[call_index % layer_count]);
            // Chunks of at most 16 pages, but at least two for each thread.
            let chunk_size = (pages.len() / (2 * thread_count)).clamp(1, 16);
            run_chunks(pool, pages.len().div_ceil(chunk_size), |chunk_index| {
                let pages = &pages[chunk_index * chunk_size..pages.len().min((chunk_index + 1) * chunk_size)];
                for (index, page) in pages.iter().enumerate() {
                    let mut next_lines = pages.get(index + 1).copied().unwrap_or_default().chunks(256);
                    for lines in page.chunks(256) {
                        prefetch_into_l1(next_lines.next().unwrap_or_default());
                        load_into_cache(lines);
                    }
                }
            });
            start
        });
        let dot_time = self.measure_calls(|_| {
            let start = Instant::now();
            run_chunks(pool, DOT_CHUNK_COUNT * thread_count, |_| run_dot_products());
            start
        });
        let instruction_product_count = if kv_type == KvType::All8 { 64 } else { 32 };
        Timings {
            cold,
            prefetched,
            memory_limit,
            arithmetic_limit: dot_time * product_count as f64
                / (instruction_product_count * DOT_COUNT * DOT_CHUNK_COUNT * thread_count) as f64,
            byte_count: pages_by_layer[0].iter().map(|page| page.len() as f64).sum(),
        }
    }
}

/// Calls `task` for each chunk index on the next free thread, so that a slow thread does not lower a limit.
fn run_chunks(pool: &ThreadPool, chunk_count: usize, task: impl Fn(usize) + Sync) {
    let next_index = AtomicUsize::new(pool.get_thread_count());
    pool.run(|mut chunk_index| {
        while chunk_index < chunk_count {
            task(chunk_index);
            chunk_index = next_index.fetch_add(1, Ordering::Relaxed);
        }
    });
}

const DOT_COUNT: usize = 1 << 16;
const DOT_CHUNK_COUNT: usize = 32;

/// Executes `DOT_COUNT` `vpdpwssd` instructions in 16 independent chains, if the CPU has them.
#[allow(unsafe_code)]
fn run_dot_products() {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512vnni") {
        use std::arch::x86_64::{_mm512_dpwssd_epi32, _mm512_set1_epi32};
        #[target_feature(enable = "avx512vnni")]
        fn run_chains() {
            let mut sums = std::hint::black_box([_mm512_set1_epi32(0); 16]);
            for _ in 0..DOT_COUNT / 16 {
                for sum in &mut sums {
                    *sum = _mm512_dpwssd_epi32(*sum, *sum, *sum);
                }
            }
            std::hint::black_box(sums);
        }
        // SAFETY: the feature was detected above.
        unsafe { run_chains() }
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let get_argument = |index, default: &str| std::env::args().nth(index).unwrap_or_else(|| default.to_owned());
    let rank_count: usize = get_argument(1, "8").parse()?;
    let thread_count: usize = get_argument(2, "3").parse()?;
    let kv_type: KvType = get_argument(3, &KvType::default().to_string()).parse()?;
    let kernels = Kernels::from_name(&get_argument(4, Kernels::detect().get_name()))?;
    let core_stride = (std::thread::available_parallelism()?.get() / rank_count).max(thread_count);
    let barrier = &Barrier::new(rank_count);

    println!("{rank_count} ranks of {thread_count} threads, {kv_type}, {}; microseconds per call", kernels.get_name());
    println!("| Case | Cold | Prefetched | Memory limit | Arithmetic limit | Cold share of roofline | GB/s |");
    println!("|---|---|---|---|---|---|---|");
    for case in list_cases().iter().filter(|case| case.name.contains(&get_argument(5, ""))) {
        let run_rank = |rank_index: usize| {
            let cores = SystemThread::CURRENT.list_allowed_cores().into_iter().skip(rank_index * core_stride);
            let cores = cores.take(thread_count).collect();
            let pool = ThreadPool::new(&PoolOptions { thread_count, wait_policy: WaitPolicy::Spin, cores });
            pool.pin_driver_thread();
            Rank { kernels, kv_type, pool, barrier }.measure_case(case)
        };
        let timings: Vec<Timings> = std::thread::scope(|scope| {
            let ranks: Vec<_> = (0..rank_count).map(|rank_index| scope.spawn(move || run_rank(rank_index))).collect();
            ranks.into_iter().map(|rank| rank.join().expect("a rank panicked")).collect()
        });
        let get_mean = |get_field: fn(&Timings) -> f64| timings.iter().map(get_field).sum::<f64>() / rank_count as f64;
        let (cold, prefetched) = (get_mean(|rank| rank.cold), get_mean(|rank| rank.prefetched));
        let (memory, arithmetic) = (get_mean(|rank| rank.memory_limit), get_mean(|rank| rank.arithmetic_limit));
        println!(
            "| {} | {cold:.1} | {prefetched:.1} | {memory:.1} | {arithmetic:.1} | {:.0}% | {:.0} |",
            case.name,
            100.0 * memory.max(arithmetic) / cold,
            get_mean(|rank| rank.byte_count) * rank_count as f64 / cold / 1e3
        );
    }
    Ok(())
}
