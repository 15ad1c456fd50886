"""The cluster's own data fills a node that has less room than the others, and is then dropped."""

import contextlib
import re
import shutil

from harness import wait_until
from small_disks import move_to_small_disk

NOISE = " || ".join(["md5(random()::text)"] * 30)
TABLES = f"""CREATE TABLE noise AS SELECT {NOISE} AS words FROM generate_series(1, 10000);
    CREATE TABLE glut (words text); CREATE TABLE kept AS SELECT 1 AS n"""


@contextlib.contextmanager
def filled_and_dropped(start_cluster, node, **options):
    """Gives the cluster, and a way to ask whether that node has caught up."""
    cluster = start_cluster(memory="32MB", **options)
    # The node's lease would keep the table for a minute. A second drop then passes this limit.
    cluster.stop()
    for settings in cluster.folder.glob("node*.toml"):
        others = re.sub(r"(?m)^retention.*", "", settings.read_text())
        settings.write_text(f'retention = "4MB"\n{others}')
    cluster.start()
    holds_log = cluster.faulty_device == "sole"
    disk = move_to_small_disk(cluster, node, megabytes=320 if holds_log else 160)
    log = cluster.folder / f"node{node}.log"

    def has_caught_up():
        for voter in {0, 1, 2} - {node}:
            cluster.psql("CHECKPOINT", voter)
        shutil.copy(disk / "contact", cluster.folder / f"node{node}")  # A restart changes it.
        small = cluster.status()[node]
        return small["published"] >= saved and small["serving"] and "full" not in small["detail"]

    with contextlib.ExitStack() as stack:
        stack.callback(cluster.restarted[-1].kill)
        cluster.psql(TABLES)
        cluster.psql("INSERT INTO glut SELECT words FROM noise;" * 34)
        wait_until(lambda: "waiting for room" in log.read_text(), "it has run out of room")
        cluster.psql("UPDATE kept SET n = 2; DROP TABLE glut; DROP TABLE noise")
        saved = wait_until(lambda: cluster.status()[0]["saved"], "the primary answers")
        yield cluster, has_caught_up
