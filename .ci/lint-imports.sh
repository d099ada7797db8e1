#!/usr/bin/env bash
# No Rust modules import each other in a circle.
exec python3 -B .ci/circles.py
