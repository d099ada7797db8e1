"""Delays what passes from IP:7100 to IP:7101 and back, by half of the round trip in the file `trip` each way."""

import asyncio
import sys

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


kept = set()


async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    task = asyncio.current_task()
    assert task
    kept.add(task)
    task.add_done_callback(kept.discard)
    try:
        far_reader, far_writer = await asyncio.open_connection(writer.get_extra_info("sockname")[0], 7101)
        await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer))
        far_writer.close()
    except OSError:
        pass
    writer.close()


async def main() -> None:
    global delay
    servers = [await asyncio.start_server(serve, ip, 7100) for ip in sys.argv[1:]]
    while servers:
        delay = float(open("trip").read()) / 2
        await asyncio.sleep(0.1)


asyncio.run(main())
