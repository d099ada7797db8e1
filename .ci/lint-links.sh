#!/usr/bin/env bash
# Every relative link in a Markdown file leads to a file, and to a heading if it names one.
# needs: git
exec python3 -B .ci/links.py
