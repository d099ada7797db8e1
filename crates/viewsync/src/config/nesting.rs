//! A bound on how deeply a file nests. Tables are read and dropped by recursion, and the parser limits
//! dotted keys and brackets only separately, so a small file could overflow the stack.

use toml_parser::lexer::TokenKind;

use super::error::ConfigError;

/// For a table's heading, and again for each entry under it.
const MOST_LEVELS: usize = 64;

pub(super) fn check(text: &str) -> Result<(), ConfigError> {
    // The level just inside each bracket that is open.
    let (mut open, mut level) = (Vec::new(), 0);
    for token in toml_parser::Source::new(text).lex() {
        match token.kind() {
            TokenKind::Dot => level += 1,
            TokenKind::LeftSquareBracket | TokenKind::LeftCurlyBracket => {
                level += 1;
                open.push(level);
            }
            TokenKind::RightSquareBracket | TokenKind::RightCurlyBracket => _ = open.pop(),
            TokenKind::Comma => level = open.last().copied().unwrap_or(level),
            TokenKind::Newline if open.is_empty() => level = 0,
            _ => {}
        }
        if level > MOST_LEVELS {
            let problem = format!("tables and lists are nested more than {MOST_LEVELS} deep");
            return Err(ConfigError::new(problem).at_offset(text, token.span().start()));
        }
    }
    Ok(())
}
