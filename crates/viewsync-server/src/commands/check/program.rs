//! Which program a fleet file is for. The file does not say, and its `app` tables are that program's to judge.

use viewsync::Fleet;
use viewsync_ops::{Application, Census};
use viewsync_plan::{Planner, settings};

/// A key that is this alike to one of the cache's is taken for a misspelling of it.
const ALIKE: f64 = 0.7;

#[derive(Debug, Clone, Copy, clap::ValueEnum)]
pub enum Program {
    /// `viewsync-cache serve`
    Cache,
    /// The sidecar, or a program of your own
    Other,
}

impl Program {
    /// `None` if the tables leave it in doubt.
    pub fn of(fleet: &Fleet) -> Option<Program> {
        let keys = || fleet.groups().iter().flat_map(|it| it.app.keys());
        if keys().any(|it| it == "channel") {
            Some(Program::Other)
        } else {
            (keys().next().is_some() && keys().all(|it| is_the_caches(it)))
                .then_some(Program::Cache)
        }
    }
}

/// What a cache server would say as it failed to start with this file.
pub fn refusal_by_caches(fleet: &Fleet) -> Option<String> {
    let why = Planner.prepare(fleet, &Census::default()).err()?;
    let why = why.split_whitespace().collect::<Vec<_>>().join(" ");
    Some(format!(
        "no cache would start: {why}. If the file is another program's, add `--for other`"
    ))
}

/// Of the cache's settings in the fleet's own `app` table.
pub fn misplaced_settings(fleet: &Fleet) -> impl Iterator<Item = String> {
    fleet.app().keys().filter(|it| is_the_caches(it)).map(|it| settings::misplaced(it))
}

fn is_the_caches(key: &str) -> bool {
    let likeness = |it| strsim::normalized_damerau_levenshtein(it, &key.to_lowercase());
    settings::KEYS.into_iter().any(|it| likeness(it) >= ALIKE)
}
