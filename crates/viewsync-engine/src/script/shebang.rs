//! A script's optional first line, such as `#!lua flags=no-writes`.

use super::Access;
use crate::error::{Error, Result, quoted};

/// Gives what the script may do, and its body, in which lines keep their numbers.
pub fn split(source: &[u8]) -> Result<(Access, &[u8])> {
    if !source.starts_with(b"#!") {
        return Ok((Access::Writes, source));
    }
    let end = memchr::memchr(b'\n', source).ok_or(Error::new("ERR Invalid script shebang"))?;
    let fail = |what, word| Err(format!("ERR {what}: {}", quoted(word)).into());
    let mut words = source[..end].split(u8::is_ascii_whitespace).filter(|word| !word.is_empty());
    if let Some(engine) = words.next().filter(|&engine| engine != b"#!lua") {
        return fail("Unexpected engine in script shebang", engine);
    }
    let mut access = Access::Writes;
    for word in words {
        let Some(flags) = word.strip_prefix(b"flags=") else {
            return fail("Unknown lua shebang option", word);
        };
        for flag in flags.split(|&byte| byte == b',') {
            match flag {
                b"no-writes" => access = Access::OnlyReads,
                b"" | b"allow-oom" | b"allow-stale" | b"no-cluster" | b"allow-cross-slot-keys" => {}
                _ => return fail("Unexpected flag in script shebang", flag),
            }
        }
    }
    Ok((access, &source[end..]))
}
