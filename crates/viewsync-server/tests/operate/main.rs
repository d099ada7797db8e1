//! What an operator does, done to real processes with the real commands.
// cores: 8

mod after_a_stop;
mod application;
mod certificates;
mod check;
mod cluster;
mod dev;
mod fences;
mod force;
mod init;
mod large_fleet;
mod leftovers;
mod load;
mod managed;
mod moves;
mod port;
mod power_loss;
mod reload;
mod remove;
mod rolling_restart;
mod status;
mod turning_tls_on;
