#!/usr/bin/env bash
# rustfmt, clippy and rustdoc, with warnings as errors.
set -euo pipefail

# Cargo locks its directory, and other lanes build in the usual one.
export CARGO_TARGET_DIR=target/lint-rust
cargo fmt --all --check
cargo clippy --quiet --workspace --all-targets --locked -- -D warnings
RUSTDOCFLAGS="-D warnings" cargo doc --quiet --workspace --no-deps --locked --lib
