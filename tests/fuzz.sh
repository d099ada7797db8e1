#!/usr/bin/env bash
# The fuzz targets build, and pass on the inputs that are kept and on some random ones.
# needs: g++
# build: cargo test --quiet --manifest-path fuzz/Cargo.toml --target-dir target/fuzz --lib --test replay --no-run
# cores: 4
set -euo pipefail

cargo test --quiet --manifest-path fuzz/Cargo.toml --target-dir target/fuzz --lib --test replay
