"""One server's clients in a fleet that has listeners: buyers, publishers, subscribers and trackers."""

import asyncio
import sys
from pathlib import Path

import uvloop

from ..record import Record
from . import buyer, subscriber, tracker, waiter

OVERWRITERS = 3  # for each group


async def main(folder: str, server: str, host: str, rate: str, seed: str, *names: str) -> None:
    buyers, groups = buyer.Buyers(Path(folder), server, host, seed), list(names)
    record = Record(Path(folder, "listeners", f"{server}.jsonl"))
    work = [buyer.serve(buyers, float(rate), groups, doubt=waiter.overwrite_in_doubt)]
    work += [subscriber.publish(buyers, None)]
    work += [subscriber.subscribe(buyers, record, way, groups) for way in subscriber.WAYS]
    seats_per_s = float(rate) * buyer.SEAT_SHARE
    work += [tracker.Tracker(buyers, record, way, groups, seats_per_s).run() for way in tracker.WAYS]
    for group in groups:
        work += [subscriber.publish(buyers, group), waiter.hold(buyers, group)]
        work += [waiter.overwrite(buyers, group) for _ in range(OVERWRITERS)]
    await asyncio.gather(*work)


if __name__ == "__main__":
    uvloop.run(main(*sys.argv[1:]))
