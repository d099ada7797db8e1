//! One vocabulary for JSON, metrics and tables.

use std::fmt::Display;
use std::time::UNIX_EPOCH;

use serde::Serialize;

/// The word that JSON uses for a variant of an enum such as [`Phase`](viewsync::Phase).
pub fn word(variant: impl Serialize) -> String {
    match serde_json::to_value(variant) {
        Ok(serde_json::Value::String(word)) => word,
        _ => String::new(),
    }
}

/// A length of time, in the unit that suits it.
pub fn duration(ms: u64) -> String {
    match ms {
        0..1_000 => format!("{ms}ms"),
        1_000..90_000 => format!("{:.1}s", ms as f64 / 1e3),
        90_000..5_400_000 => format!("{}min", ms / 60_000),
        _ => format!("{}h", ms / 3_600_000),
    }
}

/// A number of bytes, in the unit that suits it.
pub fn size(bytes: u64) -> String {
    match bytes {
        0..0x10_0000 => format!("{}KiB", bytes.div_ceil(1 << 10)),
        0x10_0000..0x4000_0000 => format!("{:.1}MiB", bytes as f64 / f64::from(1 << 20)),
        _ => format!("{:.1}GiB", bytes as f64 / f64::from(1 << 30)),
    }
}

/// How long ago a time of day was, by this machine's clock. Both are in milliseconds.
pub(crate) fn age_ms(unix_ms: u64) -> u64 {
    let now = UNIX_EPOCH.elapsed().unwrap_or_default();
    (now.as_millis() as u64).saturating_sub(unix_ms)
}

/// A list, cut short after `limit` items.
pub fn few(items: impl IntoIterator<Item: Display>, limit: usize) -> String {
    let mut items = items.into_iter();
    let shown: Vec<_> = items.by_ref().take(limit).map(|item| item.to_string()).collect();
    match items.count() {
        0 => shown.join(", "),
        more => format!("{} and {more} more", shown.join(", ")),
    }
}

/// All of these servers, as the value of one flag.
pub(crate) fn as_argument<'a>(servers: impl IntoIterator<Item = &'a viewsync::Name>) -> String {
    servers.into_iter().map(|server| &**server).collect::<Vec<_>>().join(",")
}
