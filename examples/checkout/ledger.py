"""Copies an event's sales from the cache into SQLite, and prints each basket. Any number of these can run, or be killed."""

import argparse
import socket
import sqlite3
import sys
import time
from typing import Any

import redis

GROUP = "ledger"
# A sale that has been pending for this long is taken over. If its consumer was only slow, both store the same row.
ABANDONED_MS = 3000


def copy_some(cache: Any, db: sqlite3.Connection, event: str) -> None:
    stream, consumer = f"{{{event}}}:sales", socket.gethostname()
    sales = cache.xautoclaim(stream, GROUP, consumer, ABANDONED_MS, count=100)[1]
    if not sales:
        found = cache.xreadgroup(GROUP, consumer, {stream: ">"}, count=100, block=1000)
        sales = found[0][1] if found else []
    if not sales:
        return
    with db:
        rows = [(event, sale["basket"], sale["seats"]) for _, sale in sales]
        db.executemany("INSERT OR IGNORE INTO sales VALUES (?, ?, ?)", rows)
    ids = [sale_id for sale_id, _ in sales]
    cache.pipeline().xack(stream, GROUP, *ids).xdel(stream, *ids).execute()
    print(*(basket for _, basket, _ in rows), sep="\n", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", default="redis://127.0.0.1:7000")
    parser.add_argument("event")
    parser.add_argument("database")
    options = parser.parse_args()
    cache = redis.Redis.from_url(options.url, decode_responses=True, socket_timeout=5)
    db = sqlite3.connect(options.database)
    db.execute("CREATE TABLE IF NOT EXISTS sales (event, basket, seats, PRIMARY KEY (event, basket))")
    while True:
        try:
            copy_some(cache, db, options.event)
        except (redis.RedisError, sqlite3.OperationalError) as error:
            # Among these is NOGROUP, until the event's first hold.
            print(error, file=sys.stderr)
            time.sleep(1)


if __name__ == "__main__":
    main()
