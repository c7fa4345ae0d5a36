//! Huge-page buffers and cache prefetch.

use std::io;
use std::ops::{Deref, DerefMut, Range};
use std::sync::atomic::AtomicUsize;

use memmap2::{MmapMut, MmapRaw};

pub const CACHE_LINE_BYTE_COUNT: usize = 64;
const HUGE_PAGE_BYTE_COUNT: usize = 2 << 20;

/// Zeroed anonymous memory, aligned to 2 MiB, that is committed on first access and backed by huge pages on Linux.
pub struct HugeBuffer {
    mapping: MmapRaw,
    offset: usize,
    byte_count: usize,
}

impl HugeBuffer {
    pub fn new(byte_count: usize) -> io::Result<Self> {
        let mapping = MmapMut::map_anon(byte_count.next_multiple_of(HUGE_PAGE_BYTE_COUNT) + HUGE_PAGE_BYTE_COUNT)?;
        // The advice only affects speed, and a kernel without transparent huge pages rejects it.
        #[cfg(target_os = "linux")]
        let _ = mapping.advise(memmap2::Advice::HugePage);
        let offset = mapping.as_ptr().align_offset(HUGE_PAGE_BYTE_COUNT);
        Ok(Self { mapping: mapping.into(), offset, byte_count })
    }

    #[inline]
    fn get_pointer(&self) -> *mut u8 {
        self.mapping.as_mut_ptr().wrapping_add(self.offset)
    }

    /// Overwrites a part of a shared buffer. Panics if it is out of bounds.
    ///
    /// # Safety
    /// No other thread may access the contents, and no reference to them may be live.
    pub unsafe fn write_bytes(&self, offset: usize, bytes: &[u8]) {
        assert!(self[offset..].len() >= bytes.len(), "{} bytes at offset {offset} exceed the buffer", bytes.len());
        // SAFETY: the range is within the mapping, and the caller guarantees exclusive access.
        unsafe { self.get_pointer().add(offset).copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) };
    }

    /// Commits the memory of `range` without accessing its contents. Needs Linux 5.14 or later.
    pub fn commit_range(&self, range: Range<usize>) -> io::Result<()> {
        assert!(range.end <= self.byte_count, "range {range:?} exceeds byte_count {}", self.byte_count);
        #[cfg(target_os = "linux")]
        return self.mapping.advise_range(memmap2::Advice::PopulateWrite, self.offset + range.start, range.len());
        #[cfg(not(target_os = "linux"))]
        Err(io::ErrorKind::Unsupported.into())
    }
}

impl Deref for HugeBuffer {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        // SAFETY: the mapping has these bytes, and every write excludes other references.
        unsafe { std::slice::from_raw_parts(self.get_pointer(), self.byte_count) }
    }
}

impl DerefMut for HugeBuffer {
    #[inline]
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: the mapping has these bytes, and `&mut self` excludes other references.
        unsafe { std::slice::from_raw_parts_mut(self.get_pointer(), self.byte_count) }
    }
}

/// Requests huge pages for the whole ones within `values`. It only affects speed, so a refusal is ignored.
pub(crate) fn advise_huge_pages<T>(values: &mut [T]) {
    let start = values.as_mut_ptr().cast::<u8>();
    let offset = start.addr().wrapping_neg() % HUGE_PAGE_BYTE_COUNT;
    let byte_count = size_of_val(values).saturating_sub(offset) / HUGE_PAGE_BYTE_COUNT * HUGE_PAGE_BYTE_COUNT;
    if byte_count > 0 {
        // SAFETY: the range is within `values`, and this advice changes no contents.
        #[cfg(target_os = "linux")]
        let _ = unsafe { rustix::mm::madvise(start.add(offset).cast(), byte_count, rustix::mm::Advice::LinuxHugepage) };
    }
}

/// Zeroed words in huge pages, which threads share.
pub(crate) struct AtomicWords {
    mapping: MmapRaw,
    offset: usize,
    word_count: usize,
}

impl AtomicWords {
    pub(crate) fn new(word_count: usize) -> io::Result<Self> {
        let HugeBuffer { mapping, offset, .. } = HugeBuffer::new(word_count * size_of::<usize>())?;
        Ok(Self { mapping, offset, word_count })
    }
}

impl Deref for AtomicWords {
    type Target = [AtomicUsize];

    fn deref(&self) -> &[AtomicUsize] {
        // SAFETY: the mapping is writable, has `word_count` aligned words at `offset`, and is accessed only as atomics.
        unsafe { std::slice::from_raw_parts(self.mapping.as_mut_ptr().add(self.offset).cast(), self.word_count) }
    }
}

/// Sets the memory policy of the calling thread. It only affects speed, so a refusal leaves the policy as it was.
pub(crate) fn set_interleave_policy(numa_nodes: &[usize]) {
    let mut mask = [0u64; 16];
    numa_nodes.iter().filter(|&&node| node < 1024).for_each(|&node| mask[node / 64] |= 1 << (node % 64));
    // SAFETY: the call reads one bit less than its last argument, which is the size of `mask`.
    #[cfg(target_os = "linux")]
    unsafe {
        libc::syscall(libc::SYS_set_mempolicy, libc::MPOL_INTERLEAVE, mask.as_ptr(), 8 * size_of_val(&mask) + 1);
    }
}

/// Makes the allocator unmap a freed block of 256 KiB or more, and return that much at the end of a thread's heap.
/// glibc otherwise raises both thresholds to the largest block that was freed, up to 32 and 64 MiB, and each thread's heap
/// then stays at its highest size so far. Steps must keep their larger buffers, or each would take page faults.
pub fn fix_allocator_thresholds() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    for parameter in [libc::M_MMAP_THRESHOLD, libc::M_TRIM_THRESHOLD] {
        // SAFETY: `mallopt` takes the main arena's lock, and both parameters are words that only select a strategy.
        unsafe { libc::mallopt(parameter, 256 << 10) };
    }
}

/// Returns the allocator's free pages to the operating system. glibc otherwise keeps those below a live allocation.
pub fn release_free_memory() {
    // SAFETY: `malloc_trim` is thread-safe and has no preconditions.
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    unsafe {
        libc::malloc_trim(0);
    }
}

/// Reads one byte of every cache line of `bytes`. Unlike a long burst of prefetches, loads are never dropped.
#[inline]
pub fn load_into_cache(bytes: &[u8]) {
    std::hint::black_box(bytes.iter().step_by(CACHE_LINE_BYTE_COUNT).fold(0, |bits, byte| bits ^ byte));
}

/// Requests every cache line of `bytes` into the L2 cache of the calling core. The core drops requests while its miss
/// queue is full, so use `load_into_cache` for more than a few dozen lines at once.
#[inline]
pub fn prefetch_bytes(bytes: &[u8]) {
    prefetch_addresses::<false>(get_addresses(bytes));
}

/// Like `prefetch_bytes`, but into the L1 cache: for bytes that are read within the next few microseconds.
#[inline]
pub fn prefetch_into_l1(bytes: &[u8]) {
    prefetch_addresses::<true>(get_addresses(bytes));
}

/// Like `prefetch_into_l1`, for the fields of `value`.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    let Range { start, end } = get_addresses(value);
    prefetch_addresses::<true>(start - start % CACHE_LINE_BYTE_COUNT..end);
}

#[inline(always)]
fn get_addresses<T: ?Sized>(value: &T) -> Range<usize> {
    let start = std::ptr::from_ref(value).addr();
    start..start + size_of_val(value)
}

#[inline(always)]
pub(crate) fn prefetch_addresses<const IS_L1: bool>(Range { start, end }: Range<usize>) {
    // `chunks` would compute the length of each line, in a dependency chain of three cycles per line.
    for index in 0..(end - start).div_ceil(CACHE_LINE_BYTE_COUNT) {
        prefetch_line::<IS_L1>(std::ptr::without_provenance(start + index * CACHE_LINE_BYTE_COUNT));
    }
}

/// Requests one line into the L1 or the L2 cache. `address` need not be valid.
#[inline(always)]
pub fn prefetch_line<const IS_L1: bool>(address: *const u8) {
    let line = address.cast::<i8>();
    // SAFETY: SSE is part of the x86-64 baseline, and a prefetch has no architectural effect.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _MM_HINT_T1, _mm_prefetch};
        if IS_L1 { _mm_prefetch::<_MM_HINT_T0>(line) } else { _mm_prefetch::<_MM_HINT_T1>(line) }
    }
    // SAFETY: PRFM is part of the AArch64 baseline, and has no architectural effect.
    #[cfg(target_arch = "aarch64")]
    unsafe {
        if IS_L1 {
            std::arch::asm!("prfm pldl1keep, [{0}]", in(reg) line, options(nostack, readonly, preserves_flags));
        } else {
            std::arch::asm!("prfm pldl2keep, [{0}]", in(reg) line, options(nostack, readonly, preserves_flags));
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    #[test]
    fn interleave_policy_applies_to_the_mappings_of_the_thread() {
        let read_mappings = || std::fs::read_to_string("/proc/thread-self/numa_maps");
        // A kernel without NUMA support has no such file, and a container's system call filter may refuse the policy.
        let Ok(mappings) = read_mappings() else { return };
        assert!(!mappings.contains("interleave"));
        super::set_interleave_policy(&[0]);
        let is_refused = std::io::Error::last_os_error().kind() == std::io::ErrorKind::PermissionDenied;
        assert!(is_refused || read_mappings().unwrap().contains(" interleave:0"));
    }
}
