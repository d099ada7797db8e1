"""Checks the promises from outside, against real servers. See README.md."""
