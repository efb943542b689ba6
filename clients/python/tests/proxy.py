"""A loopback proxy in front of one server, which loses bytes and breaks connections on demand."""

import asyncio
from contextlib import suppress


class Proxy:
    def __init__(self, target):
        self.target = target
        self.loses_replies = self.loses_requests = self.cuts_at_next_request = False
        self.uplink_bytes_per_s = None
        self.writers = set()

    async def __aenter__(self):
        self.listener = await asyncio.start_server(self.serve, "127.0.0.1", 0)
        self.address = f"127.0.0.1:{self.listener.sockets[0].getsockname()[1]}"
        return self

    async def __aexit__(self, *_):
        self.listener.close()
        self.cut()

    def cut(self):
        while self.writers:
            self.writers.pop().transport.abort()

    async def serve(self, requests, to_client):
        with suppress(OSError, asyncio.CancelledError):
            replies, to_server = await asyncio.open_connection(*self.target.rsplit(":", 1))
            self.writers |= {to_client, to_server}
            pumps = [self.upload(requests, to_server), self.download(replies, to_client)]
            await asyncio.wait(map(asyncio.create_task, pumps), return_when=asyncio.FIRST_COMPLETED)
            to_server.close()
        to_client.close()

    async def upload(self, reader, writer):
        with suppress(OSError):
            while data := await reader.read(16384):
                if self.cuts_at_next_request:
                    self.cuts_at_next_request = False
                    return self.cut()
                if self.uplink_bytes_per_s:
                    await asyncio.sleep(len(data) / self.uplink_bytes_per_s)
                if not self.loses_requests:
                    writer.write(data)
                    await writer.drain()

    async def download(self, reader, writer):
        with suppress(OSError):
            while data := await reader.read(65536):
                if not self.loses_replies:
                    writer.write(data)
                    await writer.drain()
