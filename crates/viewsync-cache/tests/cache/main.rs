//! The cache as real processes on loopback, through a stock client. Cuts need a network of their
//! own, and are in `viewsync-onsale`.
// cores: 12
// minutes: 4

mod backups;
mod blocked_io;
mod changing_groups;
mod clocks;
mod commands;
mod discovery;
mod durable;
mod failures;
mod fleet;
mod fronts;
mod idle;
mod layout;
mod limits;
mod links;
mod listening;
mod member_reads;
mod misconfigured;
mod moving;
mod operator_port;
mod overlaps;
mod overload;
mod ports;
mod refill;
mod refill_files;
mod relay;
mod resending;
mod several_groups;
mod stalls;
mod stops;
mod streams;
mod turning_tls_on;
mod two_primaries;
