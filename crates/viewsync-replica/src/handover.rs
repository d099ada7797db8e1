//! Moving a piece from one group, the *source*, to another, the *target*. The crate's README has the rules.
//!
//! Every step is an edit in the engine. So an owner runs ahead of it, and takes it back, like any write. A group
//! acts only on an [`Instruction`](crate::Instruction), which is a request in a batch and is safe to repeat. Its reply is a [`Report`](crate::Report),
//! which like any reply is held until all before it is settled.

mod obey;
mod sender;

pub use self::obey::{obey, report};
pub use self::sender::{Leave, Sender};
