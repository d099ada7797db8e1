//! Moving a group to the roster and settings that its servers' files ask for.
//!
//! There is no protocol of its own for this. The configuration is part of the value that a view
//! change decides, and the coordinator works out the next step from the members' promises.

mod desired_configs;
mod step;

pub(crate) use desired_configs::DesiredConfigs;
pub(crate) use step::Move;
