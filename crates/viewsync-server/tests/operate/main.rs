//! What an operator does, done to real processes with the real commands.

mod check;
mod cluster;
mod dev;
mod force;
mod init;
mod port;
mod reload;
mod rolling_restart;
mod status;
mod turning_tls_on;
