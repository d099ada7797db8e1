//! A bound on how deeply a file nests. Tables are read and dropped by recursion, and the parser limits
//! dotted keys and brackets only separately, so a small file could overflow the stack.

use toml_parser::lexer::TokenKind;
use toml_parser::parser::{RecursionGuard, parse_document};
use toml_parser::{Expected, ParseError};

use super::error::ConfigError;

/// For a table's heading, and again for each entry under it.
const MOST_LEVELS: usize = 64;

pub(super) fn check(text: &str) -> Result<(), ConfigError> {
    count_levels(text)?;
    check_syntax(text)
}

fn count_levels(text: &str) -> Result<(), ConfigError> {
    // For each bracket that is open, what closes it, and the level just inside it.
    let (mut open, mut level) = (Vec::new(), 0);
    for token in toml_parser::Source::new(text).lex() {
        match token.kind() {
            TokenKind::Dot => level += 1,
            TokenKind::LeftSquareBracket => {
                level += 1;
                open.push((TokenKind::RightSquareBracket, level));
            }
            TokenKind::LeftCurlyBracket => {
                level += 1;
                open.push((TokenKind::RightCurlyBracket, level));
            }
            TokenKind::Comma => level = open.last().map_or(level, |(_, inside)| *inside),
            TokenKind::Newline if open.is_empty() => level = 0,
            // The parser goes on building after an error, so a bracket of the wrong kind closes nothing.
            kind => _ = open.pop_if(|(closer, _)| *closer == kind),
        }
        if level > MOST_LEVELS {
            let problem = format!("tables and lists are nested more than {MOST_LEVELS} deep");
            return Err(ConfigError::new(problem).at_offset(text, token.span().start()));
        }
    }
    Ok(())
}

/// The parser goes on building tables after an error, in ways that no count of tokens foresees. So text
/// with an error is refused by a pass that builds nothing.
fn check_syntax(text: &str) -> Result<(), ConfigError> {
    let tokens = toml_parser::Source::new(text).lex().into_vec();
    let (mut nothing, mut first) = ((), None::<ParseError>);
    parse_document(&tokens, &mut RecursionGuard::new(&mut nothing, MOST_LEVELS as u32), &mut first);
    let Some(error) = first else { return Ok(()) };

    let in_words = |expected: &Expected| match expected {
        Expected::Literal("\n") => Some("newline".to_owned()),
        Expected::Literal(text) => Some(format!("`{text}`")),
        Expected::Description(text) => Some((*text).to_owned()),
        _ => None,
    };
    let expected: Vec<_> = error.expected().into_iter().flatten().filter_map(in_words).collect();
    let mut problem = error.description().to_owned();
    if !expected.is_empty() {
        problem += &format!(", expected {}", expected.join(", "));
    }
    let offset = error.unexpected().or(error.context()).map_or(0, |span| span.start());
    Err(ConfigError::new(problem).at_offset(text, offset))
}

/// Reads a [`Configuration`](crate::Configuration)'s `app` table. It may have come from a peer, so this
/// bounds its nesting, as for a file.
pub fn app_table(app: &[u8]) -> Result<toml::Table, ConfigError> {
    let text = str::from_utf8(app).map_err(|error| ConfigError::new(error.to_string()))?;
    check(text)?;
    toml::from_str(text).map_err(|error| ConfigError::from_toml(&error, text))
}
