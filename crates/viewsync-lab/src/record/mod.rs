//! What a run writes down as it goes. All of it is in the kernel's hands at once, so a process
//! that is killed loses none of it. The history, which is far larger, is the one exception.

pub mod board;
pub mod diary;
pub mod history;
pub mod life;
pub mod lines;
pub mod part;
pub mod ranges;
pub mod tape;
pub mod timeline;
mod words;
