//! One vocabulary for JSON, metrics and tables.

use std::fmt::Display;

use serde::Serialize;

/// The word that JSON uses for a variant of an enum such as [`Phase`](viewsync::Phase).
pub fn word(variant: impl Serialize) -> String {
    match serde_json::to_value(variant) {
        Ok(serde_json::Value::String(word)) => word,
        _ => String::new(),
    }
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
