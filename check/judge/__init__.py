"""Holds a record to the promises. Nothing here talks to a server."""
