//! Maps the program's own code with huge pages.
//!
//! A message wakes a thread that then runs a long path of code once, through hundreds of pages. Each costs a walk of the
//! page tables, which in a virtual machine is two walks (journal/cost-of-a-message.md). The pages stay in the kernel's
//! cache of the file, so they are shared by all nodes of a machine and are no part of a node's budget.

use std::ffi::c_void;

/// As in Linux 6.1 and later. The `libc` crate has it only for glibc.
const MADV_COLLAPSE: i32 = 25;

/// All of the code then shows as resident, where about half did. So it must be within this part of the budget.
const BUDGET_PARTS: usize = 4;

unsafe extern "C" {
    // The linker puts these at the start of the program, and at the end of its code.
    static __executable_start: u8;
    static etext: u8;
}

/// It is only advice. A kernel or a file system that cannot follow it leaves the pages as they are.
pub fn make_huge(budget_bytes: usize) {
    let (start, end) = (&raw const __executable_start, &raw const etext);
    if end.addr() - start.addr() > budget_bytes / BUDGET_PARTS {
        return;
    }
    // SAFETY: the range is this program's own, and the advice changes neither its contents nor its protection.
    unsafe { libc::madvise(start.cast::<c_void>().cast_mut(), end.addr() - start.addr(), MADV_COLLAPSE) };
}
