//! A trial of batching by the clock. The environment chooses, so that one build serves every run.

use std::sync::LazyLock;
use std::time::Duration;

/// `BATCH_MICROS`: the least time between two batches on one edge.
pub(super) static INTERVAL: LazyLock<Duration> = LazyLock::new(|| {
    let micros = std::env::var("BATCH_MICROS").ok().and_then(|micros| micros.parse().ok());
    Duration::from_micros(micros.unwrap_or(1000))
});

/// `BATCH_AT_ROOT`: a tree keeps its waves, and only the root goes by the clock.
pub(super) static AT_ROOT: LazyLock<bool> =
    LazyLock::new(|| std::env::var_os("BATCH_AT_ROOT").is_some());
