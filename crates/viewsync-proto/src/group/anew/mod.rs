//! Finding a primary and, when a majority has died, forming the group anew.

mod founder;
mod plan;
mod pledge;
mod survey;

pub(crate) use founder::{Founder, Step};
pub(crate) use plan::{Finding, judge, live_members};
pub(crate) use pledge::{Founding, Order, Pledge, Stage};
pub(crate) use survey::Survey;
