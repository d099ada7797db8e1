"""proxy.py FROM:TO...   Delays what passes between two ports of 127.0.0.1, by half of the round trip in the file `trip` each way.

It is a process of its own, so that a script's busy threads cannot add to the delay.
"""

import asyncio
import sys
from functools import partial

delay = 0.0


async def carry(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    queue, loop = asyncio.Queue[tuple[float, bytes]](4096), asyncio.get_running_loop()

    async def read() -> None:
        try:
            while data := await reader.read(1 << 18):
                await queue.put((loop.time() + delay, data))
        except OSError:
            pass
        await queue.put((loop.time() + delay, b""))

    reading = asyncio.create_task(read())
    try:
        while True:
            due, data = await queue.get()
            if due > loop.time():
                await asyncio.sleep(due - loop.time())
            if not data:
                break
            writer.write(data)
            await writer.drain()
        writer.write_eof()
    except OSError:
        await reading
    reading.cancel()


kept: set[asyncio.Task[None]] = set()


async def serve(port: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    task = asyncio.current_task()
    assert task
    kept.add(task)
    task.add_done_callback(kept.discard)
    try:
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer))
        far_writer.close()
    except OSError:
        pass
    writer.close()


async def main() -> None:
    global delay
    servers = [await asyncio.start_server(partial(serve, to), "127.0.0.1", at) for at, to in (it.split(":") for it in sys.argv[1:])]
    while servers:
        delay = float(open("trip").read()) / 2
        await asyncio.sleep(0.1)


asyncio.run(main())
