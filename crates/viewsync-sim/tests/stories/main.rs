//! The classic ways for a group to go wrong, one to a test.
//!
//! The simulator's oracle watches every step, so a story needs to assert only its own point.
//! `STORY_TRACE=1 cargo test -p viewsync-sim --test stories NAME -- --nocapture` narrates one.
//! `STORY_SEED=2` throws other dice, which shows whether a story passes by luck.
// simulated: yes

mod acceptors;
mod black_holes;
mod broadcast;
mod committed;
mod dead_machines;
mod detours;
mod distant_members;
mod durable;
mod eviction;
mod evidence;
mod false_orders;
mod fences;
mod flush;
mod following_batches;
mod founders;
mod joining;
mod joining_under_load;
mod lag;
mod large_flushes;
mod last_to_stay;
mod lasting_faults;
mod learner_storms;
mod leftovers;
mod long_cuts;
mod lossy_members;
mod lost_packets;
mod majority_of_disks;
mod member_reads;
mod memory;
mod minority;
mod moving_keys;
mod needless_halts;
mod old_files;
mod orders;
mod out_of_range;
mod overload;
mod paths;
mod pressure;
mod quick_views;
mod recovery;
mod resuming;
mod retiring;
mod returning;
mod roots;
mod rosters;
mod saving;
mod shares;
mod slow_disks;
mod slow_machines;
mod slow_steps;
mod stage;
mod starvation;
mod stragglers;
mod survivors;
mod total_order;
mod waves;
mod zones;
