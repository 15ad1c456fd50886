"""A node's threads do not grow with its callers."""

import contextlib
import socket

import psutil
from harness import wait_until

CALLERS = 40


def test_callers_on_the_peer_port_get_no_thread_each(cluster):
    node = psutil.Process(cluster.status()[0]["pid"])
    ports = [each.laddr.port for each in node.connections() if each.status == "LISTEN"]
    threads, descriptors = node.num_threads(), node.num_fds()
    with contextlib.ExitStack() as stack:
        def all_are_accepted():
            stack.close()  # A caller that proves nothing is dropped after a while.
            for port in ports * CALLERS:
                stack.enter_context(socket.create_connection(("127.0.0.1", port)))
            cluster.rows("SELECT 1")  # Each port accepts in order, so these come after the rest.
            return node.num_fds() > descriptors + len(ports) * CALLERS * 3 / 4
        wait_until(all_are_accepted, "the node holds the connections")
        assert node.num_threads() < threads + CALLERS / 2
