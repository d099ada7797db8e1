//! Keyspace events: their channels, and Redis's setting `notify-keyspace-events`.

use viewsync_engine::{CHANNEL_OF_EVENT, CHANNEL_OF_KEY, event_class};

/// Redis's letters, in the order that it lists them. The first so many are what `A` stands for.
const LETTERS: &str = "g$lshzxetdnocKEmSTIV";
const ALL: &str = LETTERS.split_at(10).0;

/// The channel that is named after the key, and the one that is named after the event.
pub fn channels(event: &str, key: &[u8]) -> [Vec<u8>; 2] {
    [[CHANNEL_OF_KEY, key].concat(), [CHANNEL_OF_EVENT, event.as_bytes()].concat()]
}

/// Which events this server's subscribers are sent. At first that is all, since a client may have set it at another.
pub struct EventFilter {
    letters: String,
    /// A client has turned some on. Only then does a pattern such as `*` get them, as in Redis.
    pub is_asked_for: bool,
}

impl Default for EventFilter {
    fn default() -> EventFilter {
        EventFilter { letters: format!("{ALL}KE"), is_asked_for: false }
    }
}

impl EventFilter {
    pub fn parse(letters: &[u8]) -> Option<EventFilter> {
        let letters = str::from_utf8(letters).ok()?;
        let is_on = |&it: &char| letters.contains(it) || ALL.contains(it) && letters.contains('A');
        let are_known = letters.chars().all(|it| it == 'A' || LETTERS.contains(it));
        are_known.then(|| EventFilter {
            letters: LETTERS.chars().filter(is_on).collect(),
            is_asked_for: !letters.is_empty(),
        })
    }

    pub fn letters(&self) -> String {
        self.letters.replace(ALL, "A")
    }

    /// For each of the event's [`channels`].
    pub fn passes(&self, event: &str) -> [bool; 2] {
        let has = |letter| self.letters.as_bytes().contains(&letter);
        [b'K', b'E'].map(|channel| has(channel) && has(event_class(event.as_bytes())))
    }
}
