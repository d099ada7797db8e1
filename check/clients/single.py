"""A buyer's connection on which each command waits for the answer to the last."""

import asyncio

from .buyer import Buyers
from .connection import Pipeline, connect


class Single:
    def __init__(self, buyers: Buyers):
        self._buyers, self._name = buyers, ""
        self._pipeline: Pipeline | None = None

    async def ask(self, *command: str | int) -> None:
        """Returns once the answer is recorded."""
        buyers = self._buyers
        if self._pipeline is None or self._pipeline.broken:
            self._pipeline = Pipeline(await connect(buyers.folder, buyers.host, buyers.random.choice((2, 3))))
            self._name = f"{buyers.server}.single{next(buyers.connections)}"
        if not buyers.buying:
            return
        record, answered = buyers.on_reply(list(command), self._name), asyncio.Event()

        def on_reply(reply: object) -> None:
            record(reply)
            answered.set()

        await self._pipeline.call(command, on_reply)
        await answered.wait()

    async def aclose(self) -> None:
        if self._pipeline is not None:
            await self._pipeline.close()
