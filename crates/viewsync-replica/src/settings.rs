//! What a group's members agree on.

use serde::{Deserialize, Serialize};
use viewsync_owners::Stage;

use crate::share::Share;

/// A group's `app` table.
#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GroupSettings {
    /// A key goes to one of the groups with the longest prefix that it starts with.
    pub prefix: String,
    /// No request may grow the data beyond this.
    pub max_memory_mib: usize,
    /// What to do with such a request.
    pub when_full: WhenFull,
    /// What to do when data may have been lost.
    pub on_loss: OnLoss,
    // `"committed"` gains: no write waits for a stalled member. Beside one that pauses for 120 ms
    // each second, the p99 was 1.3 to 1.4 ms, against 117 ms at `"stable"` with the other fixes of
    // that time. Off because two crashes of three then lost 123 to 162 confirmed sales that the
    // survivor lacked. Turn it on only if such sales can be put back from elsewhere. See
    // journal/bugs/2027-01-05-w2-answer-at-stable.md and journal/2027-01-05-the-fixes-together.md.
    /// How far a write spreads before it is answered.
    pub answer_at: Stage,
    // Gains: clients that share a few connections get errors, and not a queue that their retries keep full. Off because
    // each refusal costs 150 to 230 ns, so less is answered than by turns. Turn it on for such clients, at a fifth of
    // their timeout. See journal/2027-01-09-turns.md.
    /// A request that has waited this long is refused with `BUSY`. With 0, none is.
    pub deadline_ms: u64,
    /// Not for operators to write: the server fills it in.
    pub share: Share,
    // Gains: its keys can move. Off because the group then needs the directory after a possible loss. The commands
    // that move keys turn it on, for good. See journal/2027-01-10-keys-move.md.
    /// It holds pieces, which the fleet's directory [assigns](crate::Assignment) and moves. A new one has none.
    #[serde(rename = "movable")]
    pub is_movable: bool,
}

/// What a group does with a write that does not fit.
#[derive(Debug, Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WhenFull {
    /// It answers `OOM`.
    Refuse,
    // Gains: a full group takes new sessions. Off because a hold or a lock is also a key with a
    // deadline, and would vanish early. Turn it on for a group that has only keys which may be
    // lost. See journal/2027-01-10-evicting-sessions.md.
    /// It first deletes the keys whose deadlines are nearest.
    EvictExpiring,
}

/// What a group does when it is recovered and may have lost data.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OnLoss {
    /// It refuses its keys until an operator has refilled and resumed it.
    Halt,
    // Gains: the group serves again with no operator. The time that saves was not measured. Off
    // because a seat whose sale was lost is then sold again. Turn it on only for keys that may be
    // lost, such as cached pages. See journal/2027-01-05-refilling.md.
    /// It serves whatever is left.
    CarryOn,
}

impl Default for GroupSettings {
    fn default() -> GroupSettings {
        let (prefix, answer_at, deadline_ms, share) = Default::default();
        GroupSettings {
            prefix,
            max_memory_mib: 1024,
            when_full: WhenFull::Refuse,
            on_loss: OnLoss::Halt,
            answer_at,
            deadline_ms,
            share,
            is_movable: false,
        }
    }
}

impl GroupSettings {
    /// A group that halts after a loss never does, whatever else it says.
    pub fn evicts(&self) -> bool {
        self.when_full == WhenFull::EvictExpiring && self.on_loss == OnLoss::CarryOn
    }

    pub(crate) fn max_memory_bytes(&self) -> usize {
        self.max_memory_mib.saturating_mul(1 << 20)
    }
}
