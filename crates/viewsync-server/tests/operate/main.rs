//! What an operator does, done to real processes with the real commands.

mod application;
mod check;
mod cluster;
mod dev;
mod force;
mod init;
mod leftovers;
mod load;
mod moves;
mod port;
mod reload;
mod remove;
mod rolling_restart;
mod status;
mod turning_tls_on;
