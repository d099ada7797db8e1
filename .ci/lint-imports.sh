#!/usr/bin/env bash
# No Rust modules import each other in a circle.
# cores: 1
exec python3 -B .ci/circles.py
