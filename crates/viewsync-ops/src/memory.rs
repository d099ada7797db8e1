//! What the process really holds.

/// Its resident memory, which is what a container's limit counts. It is 0 where `/proc` is not mounted.
pub fn resident_bytes() -> usize {
    let counts = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
    let pages = counts.split(' ').nth(1).and_then(|it| it.parse().ok()).unwrap_or(0);
    pages * rustix::param::page_size()
}
