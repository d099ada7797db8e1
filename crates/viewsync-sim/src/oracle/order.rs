//! Total order: whatever anyone has applied of a view is a prefix of one sequence.

use std::collections::BTreeMap;

use viewsync_proto::{MessageOrder, Origin, View, ViewId};

use crate::state::{MessageId, State};
use crate::violation::{Checked, require};

/// The longest sequence that any application has applied, for each view with total order.
#[derive(Default)]
pub(crate) struct Sequences {
    last: BTreeMap<ViewId, MessageId>,
    before: BTreeMap<MessageId, Option<MessageId>>,
    /// The states that replays have extended a sequence from. One may have messages that were never judged, since
    /// they were replayed in a life that ended before its next view.
    starts: Vec<State>,
}

/// What an application has been replayed since its last view or reset. It is judged with the next view.
#[derive(Default)]
pub(crate) struct Replayed {
    state_at_first: State,
    messages: Vec<(ViewId, MessageId)>,
}

impl Replayed {
    /// `state` has the message already.
    pub fn push(&mut self, view: &View, message: MessageId, state: &State) {
        if view.configuration.order == MessageOrder::Total {
            if self.messages.is_empty() {
                self.state_at_first = state.clone();
            }
            self.messages.push((view.id, message));
        }
    }
}

impl Sequences {
    pub fn delivered(&mut self, view: &View, message: MessageId, state: &State) -> Checked {
        match view.configuration.order {
            MessageOrder::Sender => Ok(()),
            MessageOrder::Total => self.follow(view.id, message, state),
        }
    }

    /// The application is handed `view`. An epoch that may have lost sends may also have lost their order.
    pub fn entered(&mut self, view: &View, replayed: &mut Replayed) -> Checked {
        let Replayed { state_at_first: mut state, messages } = std::mem::take(replayed);
        let (start, judged) = (state.clone(), self.before.len());
        for (of, message) in messages {
            state.insert(message);
            let was_passed_over = !self.before.contains_key(&message)
                && self.starts.iter().any(|it| it.contains(message));
            let keeps_order = of.epoch == view.id.epoch || view.origin == Origin::NothingLost;
            if keeps_order && !was_passed_over {
                self.follow(of, message, &state)?;
            }
        }
        self.starts.extend((self.before.len() > judged).then_some(start));
        Ok(())
    }

    /// Every state holds a prefix, so one that has the message before has all before.
    fn follow(&mut self, view: ViewId, message: MessageId, state: &State) -> Checked {
        let before = *self.before.entry(message).or_insert_with(|| self.last.insert(view, message));
        require!(
            before.is_none_or(|it| state.contains(it)),
            "total-order",
            "{message:?} of {view} is applied before {before:?}, and elsewhere after it"
        );
        Ok(())
    }
}
