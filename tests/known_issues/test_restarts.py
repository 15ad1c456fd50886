"""What a start has to do before commits go on does not grow with the node's memory."""

from expected import bug, known_issue
from harness import wait_until

SERVER = 3
MEGABYTE = """SELECT count(pg_logical_emit_message(false, 'filler', repeat('x', 32768)))
    FROM generate_series(1, 32); INSERT INTO marks DEFAULT VALUES"""


@known_issue("After a power cut, commits wait while a page server replays up to 216 MiB of log if "
             "it has 1 GB of `memory` or more, and only 72 MiB if it has 128 MB")
def test_a_large_page_server_reads_no_more_than_a_small_one(start_cluster):
    cluster = start_cluster(memory="1GB", options=["--page-servers=1", "--page-copies=1"])
    with cluster.connect() as session:
        session.execute("CREATE TABLE marks ()")
        for _ in range(180):
            session.execute(MEGABYTE)
    end = cluster.status()[cluster.primary()]["saved"]
    wait_until(lambda: cluster.status()[SERVER]["durable"] >= end, "it has all the log")
    cluster.kill(SERVER)
    cluster.start_node(SERVER)
    cluster.wait_until_all_serve()
    read = cluster.status()[SERVER]["counters"]["disk_blocking_read_bytes"]
    with bug():
        assert read < 190 << 20  # A small one reads about 170, since it reads some twice.
