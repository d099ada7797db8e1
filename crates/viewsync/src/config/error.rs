//! Saying what is wrong with a configuration, and where.

use std::fmt;
use std::path::{Path, PathBuf};

use toml::de::{DeTable, DeValue};

/// A fleet that cannot be used. It prints as the file, line and key, and what to change.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ConfigError {
    file: Option<PathBuf>,
    line: Option<usize>,
    key: Vec<String>,
    problem: String,
}

impl ConfigError {
    /// The line at fault, counting from 1, if the fleet came from text.
    pub fn line(&self) -> Option<usize> {
        self.line
    }

    pub(super) fn new(problem: impl Into<String>) -> ConfigError {
        ConfigError::at(&[], problem)
    }

    pub(super) fn at(key: &[&str], problem: impl Into<String>) -> ConfigError {
        let key = key.iter().map(|part| part.to_string()).collect();
        ConfigError { file: None, line: None, key, problem: problem.into() }
    }

    pub(super) fn from_toml(error: &toml::de::Error, text: &str) -> ConfigError {
        let mut located = ConfigError::new(error.message());
        if let Some(span) = error.span().filter(|span| span.end > 0) {
            located.line = Some(line_at(text, span.start));
            if let Ok(root) = DeTable::parse(text) {
                located.key = key_at(root.get_ref(), span.start).unwrap_or_default();
            }
        }
        located
    }

    pub(super) fn in_file(self, path: &Path) -> ConfigError {
        ConfigError { file: Some(path.to_owned()), ..self }
    }

    pub(super) fn at_offset(self, text: &str, offset: usize) -> ConfigError {
        ConfigError { line: Some(line_at(text, offset)), ..self }
    }

    /// Adds the line on which `text` sets this error's key.
    pub(super) fn located_in(self, text: &str) -> ConfigError {
        let offset =
            DeTable::parse(text).ok().and_then(|root| offset_of(root.get_ref(), &self.key));
        ConfigError { line: offset.map(|offset| line_at(text, offset)), ..self }
    }
}

fn line_at(text: &str, offset: usize) -> usize {
    1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count()
}

fn offset_of(table: &DeTable<'_>, key: &[String]) -> Option<usize> {
    let (first, rest) = key.split_first()?;
    let (name, value) = table.iter().find(|(name, _)| name.get_ref() == first)?;
    match value.get_ref() {
        DeValue::Table(inner) if !rest.is_empty() => offset_of(inner, rest),
        _ => Some(name.span().start),
    }
}

/// The innermost key whose name or value covers this offset.
fn key_at(table: &DeTable<'_>, offset: usize) -> Option<Vec<String>> {
    table.iter().find_map(|(name, value)| {
        let inner = value.get_ref().as_table().and_then(|inner| key_at(inner, offset));
        let covers = name.span().contains(&offset) || value.span().contains(&offset);
        let mut key = inner.or(covers.then(Vec::new))?;
        key.insert(0, name.get_ref().to_string());
        Some(key)
    })
}

impl fmt::Display for ConfigError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(file) = &self.file {
            write!(f, "{}: ", file.display())?;
        }
        if let Some(line) = self.line {
            write!(f, "line {line}: ")?;
        }
        if !self.key.is_empty() {
            write!(f, "{}: ", self.key.join("."))?;
        }
        f.write_str(&self.problem)
    }
}

impl std::error::Error for ConfigError {}
