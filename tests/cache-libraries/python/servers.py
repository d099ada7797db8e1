"""The three servers of the group, which are also its sentinels."""

import time

PORTS = (7000, 7001, 7002)


def until(test, seconds=20):
    deadline = time.monotonic() + seconds
    while not (result := test()):
        assert time.monotonic() < deadline, "it did not happen in time"
        time.sleep(0.02)
    return result
