"""A TCP relay in front of a node, so that a test can act at a known point of a transfer."""

import contextlib
import socket
import threading
import time


class Relay:
    """Calls `action` when a connection has carried `after_bytes` from the node, and then holds
    that connection until the action returns. It is cut there if the action returns True.
    With `counts_requests` it counts the bytes to the node instead."""

    def __init__(self, node, after_bytes, action, counts_requests=False, bytes_a_second=None):
        self.bytes_a_second = bytes_a_second
        self.counts_requests = counts_requests
        self.node = node
        self.after_bytes = after_bytes
        self.action = action
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]

    def __enter__(self):
        threading.Thread(target=self.accept, daemon=True).start()
        return self

    def __exit__(self, *_):
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()

    def accept(self):
        with contextlib.suppress(OSError):
            while True:
                client, _ = self.listener.accept()
                threading.Thread(target=self.serve, args=[client], daemon=True).start()

    def serve(self, client):
        with (client, contextlib.suppress(OSError),
              socket.create_connection((self.node.host, self.node.port)) as server):
            there, back = ((self.after_bytes, None) if self.counts_requests
                           else (None, self.after_bytes))
            threading.Thread(target=self.pass_on, args=[client, server, there], daemon=True).start()
            self.pass_on(server, client, back)

    def pass_on(self, source, sink, until_action):
        with contextlib.suppress(OSError):
            while chunk := source.recv(8192 if self.bytes_a_second else 65536):
                sink.sendall(chunk)
                if self.bytes_a_second:
                    time.sleep(len(chunk) / self.bytes_a_second)
                if until_action is not None and (until_action := until_action - len(chunk)) <= 0:
                    until_action = None
                    if self.action():
                        break
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)
