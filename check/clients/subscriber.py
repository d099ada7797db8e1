"""Publishers and subscribers. Every message is unique, so one that is heard names the request that made it."""

import asyncio
from contextlib import suppress

from redis import ResponseError

from ..record import Record
from .buyer import KEEP_S, Buyers
from .connection import BROKEN, connect, send
from .single import Single

WAYS = ("SUBSCRIBE", "SSUBSCRIBE", "PSUBSCRIBE", "keyspace")
PASSING_PREFIX = "gala:"  # of the groups that come and go
# These have no lasting group's prefix, so they change their group as groups come and go.
WANDERING = (f"{PASSING_PREFIX}news", *(f"any{number}:news" for number in range(6)))
KEYSPACE = "__keyspace@0__:"
MESSAGES_PER_S = 10  # by each publisher
RESUBSCRIBE_S = 0.3


async def publish(buyers: Buyers, group: str | None) -> None:
    """To a group's channels and its keyspace, or else to the wandering channels."""
    connection = Single(buyers)
    while await buyers.may_buy():
        name = next(buyers.names)
        own = (
            ["PUBLISH", f"{group}:news", name],
            ["SPUBLISH", f"{group}:shard", name],
            ["SET", f"{group}:event:{name}", name, "EX", str(KEEP_S)],
        )
        wandering = [["PUBLISH", channel, name] for channel in WANDERING]
        await connection.ask(*buyers.random.choice(own if group else wandering))
        await asyncio.sleep(buyers.random.expovariate(MESSAGES_PER_S))


def _subscription(way: str, group: str, groups: list[str]) -> tuple[list[str], list[str]]:
    """A command, and the topics that it asks for. A topic is a channel, or `GROUP:event` for keyspace events."""
    channels = [*WANDERING, *(f"{name}:news" for name in groups)]
    return {
        "SUBSCRIBE": ([way, *channels], channels),
        "SSUBSCRIBE": ([way, f"{group}:shard"], [f"{group}:shard"]),
        "PSUBSCRIBE": ([way, "*:news"], channels),
        "keyspace": (["PSUBSCRIBE", f"{KEYSPACE}{group}:event:*"], [f"{group}:event"]),
    }[way]


async def subscribe(buyers: Buyers, record: Record, way: str, groups: list[str]) -> None:
    """Subscribes again whenever it is refused or disconnected."""
    while True:
        command, topics = _subscription(way, buyers.random.choice(groups), groups)
        link = await connect(buyers.folder, buyers.host, buyers.random.choice((2, 3)))
        connection = f"{buyers.server}.{way}{next(buyers.connections)}"
        with suppress(ResponseError, *BROKEN):
            await send(link, *command)
            while True:
                kind, *_, channel, last = await link.read_response(push_request=True)
                if kind.endswith(b"subscribe"):
                    if last == len(command) - 1:
                        record.write("subscribed", connection=connection, topics=topics, way=way)
                elif way != "keyspace":
                    record.write("heard", connection=connection, topic=channel.decode(), name=last.decode())
                elif last == b"set":
                    topic, _, name = channel.decode().removeprefix(KEYSPACE).rpartition(":")
                    record.write("heard", connection=connection, topic=topic, name=name)
        record.write("closed", connection=connection)
        await link.disconnect(nowait=True)
        await asyncio.sleep(RESUBSCRIBE_S)
