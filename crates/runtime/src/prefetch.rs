//! Asking the processor for memory ahead of its use.

pub const CACHE_LINE_BYTES: usize = 64;

/// Starts loading `len` bytes at `address`, which need not be valid. Only a hint.
#[inline(always)]
pub fn prefetch<T>(address: *const T, len: usize) {
    let misalignment = address.addr() % CACHE_LINE_BYTES;
    for offset in (0..misalignment + len).step_by(CACHE_LINE_BYTES) {
        prefetch_line(address.cast::<i8>().wrapping_sub(misalignment).wrapping_add(offset));
    }
}

#[inline(always)]
fn prefetch_line(_address: *const i8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: the instruction is part of every x86-64, never faults, and has no effect that a program can see.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_address);
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: as above.
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) _address, options(nostack, readonly, preserves_flags));
    }
}
