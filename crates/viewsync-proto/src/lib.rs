//! The viewsync protocol as pure state machines: input and time in, actions out.

mod name;
mod status;
mod time;
mod view;

pub use name::{BadName, Name};
pub use status::{Change, Counters, GroupStatus, Phase, ViewChange, Wait, Why};
pub use time::Time;
pub use view::{Epoch, MAX_MEMBERS, Member, Origin, View, ViewId};
