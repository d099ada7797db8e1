//! Whether this member is in a minority, and how much of that its application has heard.

use crate::event::Event;

/// The application must hear of every minority, even one that is over, since that explains the
/// refusals that it has had. Until it has also heard that it is over, it may still be building on
/// sends that were refused, so it gets no new ones through.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Minority {
    #[default]
    No,
    Untold {
        is_over: bool,
    },
    Told {
        is_over: bool,
    },
}

impl Minority {
    /// Whether the majority is out of reach now.
    pub fn lasts(self) -> bool {
        matches!(self, Minority::Untold { is_over: false } | Minority::Told { is_over: false })
    }

    pub fn set(&mut self, lasts: bool) {
        match self {
            Minority::No if lasts => *self = Minority::Untold { is_over: false },
            Minority::No => {}
            Minority::Untold { is_over } | Minority::Told { is_over } => *is_over = !lasts,
        }
    }

    pub fn has_news(self) -> bool {
        matches!(self, Minority::Untold { .. } | Minority::Told { is_over: true })
    }

    pub fn take_news(&mut self) -> Option<Event> {
        let (event, next) = match *self {
            Minority::Untold { is_over } => (Event::Minority, Minority::Told { is_over }),
            Minority::Told { is_over: true } => (Event::Primary, Minority::No),
            Minority::Told { is_over: false } | Minority::No => return None,
        };
        *self = next;
        Some(event)
    }

    /// To the application, a view ends a minority. One that lasts is news again.
    pub fn handle_view_taken(&mut self) {
        *self = if self.lasts() { Minority::Untold { is_over: false } } else { Minority::No };
    }
}
