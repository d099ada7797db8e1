"""Holds, extends, releases and buys baskets of seats.

Each step is one script, so it happens to the whole basket or not at all. Each is also harmless to repeat, so
after an error or a timeout, take the same step again through any server.
"""

import argparse
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import redis

STEPS = ("hold", "extend", "release", "buy")


@dataclass(frozen=True)
class Basket:
    event: str
    name: str  # new for each basket, such as a UUID
    seats: tuple[str, ...]

    def __post_init__(self) -> None:
        if not self.event or "}" in self.event:
            raise ValueError("an event needs a name, with no } in it")
        if not self.seats or len(set(self.seats)) < len(self.seats):
            raise ValueError("a basket needs seats, and each only once")

    def key(self, kind: str, name: str) -> str:
        """The tag in braces keeps an event's keys in one group, which a script needs."""
        return f"{{{self.event}}}:{kind}:{name}"

    def seat_keys(self) -> list[str]:
        return [self.key("seat", seat) for seat in self.seats]


class Checkout:
    def __init__(self, cache: redis.Redis, hold_ms: int = 600_000) -> None:
        """The client must have decode_responses=True."""
        if hold_ms <= 0:
            raise ValueError("a hold must last a millisecond or more")
        sources = {step: Path(__file__).with_name(f"{step}.lua").read_text() for step in STEPS}
        self.scripts = {step: cache.register_script(source) for step, source in sources.items()}
        self.cache, self.hold_ms = cache, hold_ms

    def _run(self, step: str, keys: list[str], args: list[str | int]) -> Any:
        """redis-py would answer NOSCRIPT with SCRIPT LOAD, which a full cache refuses. EVAL needs no room."""
        script = self.scripts[step]
        try:
            return self.cache.evalsha(script.sha, len(keys), *keys, *args)
        except redis.exceptions.NoScriptError:
            return self.cache.eval(script.script, len(keys), *keys, *args)

    def hold(self, basket: Basket) -> str:
        """Returns "held", or "taken" if any of the seats is, or if the basket is over."""
        answer: int | str = 0
        while isinstance(answer, int):  # the number of the attempt to make
            answer = self._run("hold", basket.seat_keys(), [basket.name, self.hold_ms, answer])
        return answer

    def extend(self, basket: Basket) -> str:
        """Starts the hold's time again. Returns "held" or "lapsed"."""
        return self._run("extend", basket.seat_keys(), [basket.name, self.hold_ms])

    def release(self, basket: Basket) -> int:
        """Returns how many seats were freed, which is none once they have lapsed or been bought."""
        return self._run("release", basket.seat_keys(), [basket.name])

    def buy(self, basket: Basket) -> str:
        """Returns "bought" or "lapsed", and either is final."""
        return self._run("buy", [basket.key("order", basket.name), *basket.seat_keys()], [basket.name])


def main() -> int | str:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", default="redis://127.0.0.1:7000")
    parser.add_argument("--hold-ms", type=int, default=600_000)
    parser.add_argument("step", choices=STEPS)
    parser.add_argument("event")
    parser.add_argument("basket")
    parser.add_argument("seats", nargs="+")
    options = parser.parse_args()
    try:
        checkout = Checkout(redis.Redis.from_url(options.url, decode_responses=True), options.hold_ms)
        answer = getattr(checkout, options.step)(Basket(options.event, options.basket, tuple(options.seats)))
    except (ValueError, redis.RedisError) as error:
        return str(error)
    print(answer)
    return 1 if answer in ("taken", "lapsed") else 0


if __name__ == "__main__":
    sys.exit(main())
