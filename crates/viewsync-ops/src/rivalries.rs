//! Remembers the application's verdicts on rivals.
//!
//! A server compares each order that it has recorded with each group, again and again, on the protocol's thread.
//! An application may have to parse both groups' settings to answer.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, PoisonError};

use viewsync::Configuration;

use crate::application::Application;

/// Peers can ask about any configuration. Beyond either limit, it starts afresh.
const MOST_CONFIGURATIONS: usize = 4096;
const MOST_APP_BYTES: usize = 4 << 20;

/// Answers as [`Application::are_rivals`] does.
pub(crate) fn remembered(
    application: Arc<dyn Application>,
) -> impl Fn(&Configuration, &Configuration) -> bool + Send + Sync + 'static {
    let known = Mutex::new(Rivalries::default());
    move |new, other| {
        let mut known = known.lock().unwrap_or_else(PoisonError::into_inner);
        if known.verdicts.len() > MOST_CONFIGURATIONS || known.app_bytes > MOST_APP_BYTES {
            *known = Rivalries::default();
        }
        let (row, column) = (known.index_of(new), known.index_of(other));
        let row = &mut known.verdicts[row];
        row.resize(row.len().max(column + 1), None);
        *row[column].get_or_insert_with(|| application.are_rivals(new, other))
    }
}

#[derive(Default)]
struct Rivalries {
    indices: HashMap<Configuration, usize>,
    verdicts: Vec<Vec<Option<bool>>>,
    app_bytes: usize,
}

impl Rivalries {
    fn index_of(&mut self, configuration: &Configuration) -> usize {
        if let Some(&index) = self.indices.get(configuration) {
            return index;
        }
        self.indices.insert(configuration.clone(), self.verdicts.len());
        self.verdicts.push(Vec::new());
        self.app_bytes += configuration.app.len();
        self.verdicts.len() - 1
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
        let are_rivals = remembered(application.clone());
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
