//! The crate's own code in a simulated fleet: stories, random faults, and its stored forms.

mod bytes;
mod edits;
mod groups;
mod healing;
mod oracle;
mod placing;
mod placing_seeds;
mod roll_call;
mod seeds;
mod stories;
mod world;
