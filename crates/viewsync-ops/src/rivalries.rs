//! Remembers what the application says of scopes and rivals.
//!
//! A server compares each order that it has recorded with each group, again and again, on the protocol's thread.
//! An application may have to parse both groups' settings to answer.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use viewsync::{Configuration, Scope, ServerBuilder};

use crate::application::Application;

/// Peers can ask about any configuration. Beyond any of these limits, it starts afresh.
const MOST_CONFIGURATIONS: usize = 1 << 15;
const MOST_APP_BYTES: usize = 8 << 20;
const MOST_VERDICTS: usize = 1 << 20;

pub(crate) struct Rivalries {
    application: Arc<dyn Application>,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    indices: HashMap<Configuration, usize>,
    scopes: Vec<Option<Scope>>,
    verdicts: HashMap<(usize, usize), bool>,
    app_bytes: usize,
}

impl Rivalries {
    pub fn new(application: Arc<dyn Application>) -> Rivalries {
        Rivalries { application, known: Mutex::default() }
    }

    pub fn teach(self, server: ServerBuilder) -> ServerBuilder {
        let verdicts = Arc::new(self);
        let scopes = verdicts.clone();
        server
            .rivals_within(move |it| scopes.scope(it), move |new, it| verdicts.are_rivals(new, it))
    }

    fn scope(&self, group: &Configuration) -> Option<Scope> {
        let mut known = self.known();
        let index = known.index_of(group, &*self.application);
        known.scopes[index].clone()
    }

    fn are_rivals(&self, new: &Configuration, other: &Configuration) -> bool {
        let mut known = self.known();
        let [row, column] = [new, other].map(|it| known.index_of(it, &*self.application));
        let scopes = known.scopes[row].as_ref().zip(known.scopes[column].as_ref());
        let judge = || self.application.are_rivals(new, other);
        scopes.is_some_and(|(one, other)| !one.is_apart_from(other))
            && *known.verdicts.entry((row, column)).or_insert_with(judge)
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        let mut known = self.known.lock().unwrap_or_else(PoisonError::into_inner);
        if known.scopes.len() > MOST_CONFIGURATIONS
            || known.app_bytes > MOST_APP_BYTES
            || known.verdicts.len() > MOST_VERDICTS
        {
            *known = Known::default();
        }
        known
    }
}

impl Known {
    fn index_of(&mut self, configuration: &Configuration, application: &dyn Application) -> usize {
        if let Some(&index) = self.indices.get(configuration) {
            return index;
        }
        self.indices.insert(configuration.clone(), self.scopes.len());
        self.scopes.push(application.scope(configuration));
        self.app_bytes += configuration.app.len();
        self.scopes.len() - 1
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    struct Counting(AtomicUsize);

    impl Application for Counting {
        fn are_rivals(&self, new: &Configuration, other: &Configuration) -> bool {
            self.0.fetch_add(1, Relaxed);
            new.roster < other.roster
        }
    }

    #[test]
    fn each_pair_is_judged_once_until_there_are_too_many() {
        let application = Arc::new(Counting(0.into()));
        let rivalries = Rivalries::new(application.clone());
        let are_rivals = |new: &_, other: &_| rivalries.are_rivals(new, other);
        let on = |server: usize| Configuration::new([format!("s{server}").parse().unwrap()]);
        for _ in 0..3 {
            assert!(are_rivals(&on(0), &on(1)) && !are_rivals(&on(1), &on(0)));
        }
        assert_eq!(application.0.load(Relaxed), 2);
        assert!((1..=MOST_CONFIGURATIONS).all(|it| are_rivals(&on(0), &on(it))));
        application.0.store(0, Relaxed);
        assert!(!are_rivals(&on(1), &on(0)));
        assert_eq!(application.0.load(Relaxed), 1);
    }
}
