#!/usr/bin/env python3
"""A restore by files into an emptied cluster ends its first load itself. A heartbeat that hears of that must not stop it."""
import asyncio
import contextlib
import threading
from urllib.parse import urlsplit

from cases import must, start_small
from harness import expect, main

PORT = 23500
delay = 0


async def pipe(reader, writer):
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 20):
            await asyncio.sleep(delay)
            writer.write(data)
    writer.close()


async def proxy(node):
    async def forward(reader, writer):
        from_node, to_node = await asyncio.open_connection(node.hostname, node.port)
        await asyncio.gather(pipe(reader, to_node), pipe(from_node, writer))

    await (await asyncio.start_server(forward, "127.0.0.1", PORT)).serve_forever()


def case(cluster):
    global delay
    start_small(cluster)
    threading.Thread(target=asyncio.run, args=[proxy(urlsplit(cluster.urls[1]))], daemon=True).start()
    must(cluster.update("INSERT DATA { :a :b :c }"))
    cluster.hexad("backup", "--files", cluster.scratch / "backups", check=True)
    for milliseconds in (100, 170, 240, 310):
        delay = milliseconds / 1000
        must(cluster.update("DROP ALL"))
        ended = cluster.hexad("restore", cluster.scratch / "backups", "--endpoint", f"http://127.0.0.1:{PORT}")
        expect(ended.returncode == 0 and len(cluster.rows("SELECT * { ?s ?p ?o }")) == 1, ended.stderr)


main(case)
