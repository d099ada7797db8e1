//! Keeps large values out of memory that has been used before, once the process holds too much.
//!
//! Above 80 KiB, an allocation has whole slices of 64 KiB to itself. If it reuses some that mimalloc has yet to return to the
//! kernel, the rest of the last one stays resident for as long as it lives, and no sweep can gain that. To return them at
//! once costs every large buffer its page faults, so it is not done always. See journal/2027-01-10-values-just-over-80-kib.md.

use std::ffi::c_long;
use std::sync::LazyLock;

use mimalloc::sys::mi_option_arena_purge_immediate_size as AT_ONCE_FROM_KIB;

const TWO_SLICES_KIB: c_long = 128;
/// The program and its buffers.
const USUAL_EXCESS_BYTES: usize = 64 << 20;
/// The excess may also be this part of the groups' limits.
const PARTS_OF_LIMIT: usize = 8;

/// Takes what the process holds beyond what its keys count, and the sum of its groups' limits.
pub fn adjust(excess_bytes: usize, limit_bytes: usize) {
    static DEFAULT_KIB: LazyLock<c_long> = LazyLock::new(|| mimalloc::option_get(AT_ONCE_FROM_KIB));
    let is_too_much = excess_bytes > USUAL_EXCESS_BYTES + limit_bytes / PARTS_OF_LIMIT;
    let default_kib = *DEFAULT_KIB;
    mimalloc::option_set(AT_ONCE_FROM_KIB, if is_too_much { TWO_SLICES_KIB } else { default_kib });
}
