"""Runs a fleet under load and faults, and leaves a record."""
