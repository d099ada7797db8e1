//! One vocabulary for JSON, metrics and tables.

use serde::Serialize;

/// The word that JSON uses for a variant of an enum such as [`Phase`](viewsync::Phase).
pub fn word(variant: impl Serialize) -> String {
    match serde_json::to_value(variant) {
        Ok(serde_json::Value::String(word)) => word,
        _ => String::new(),
    }
}
