# A full replica of page servers failed its reads

**Found by** an independent tester (a model).

**How it showed.** Another program filled a replica's disk. A read of a page that had changed since waited 30 s and failed with 58030, though every page server was up.

**Cause.** Lenders have only a page's newest copy, which is of no use before replay has reached it. Replay had stopped, because the log needed a new file.

**Fix.** A node that keeps no pages needs only a few seconds of log, so it now lives on the files that it has. It always has two. With no room left it keeps no log for other nodes,
and waits for its oldest file to be freed by a checkpoint, where it used to wait for room.

The first try let the log's writer do that waiting, and hung. A checkpoint waits until all log that has arrived is durable, and that log was waiting for the checkpoint. So the wait
now comes before the log is taken in. Replaying from memory alone was set aside on paper: the log would have a hole, and the node would have to restart to mend it.

**Test.** `tests/cluster/test_full_borrower.py`.

**Cost.** 16 MiB more on each new node that keeps no pages. While it has no room, replicas that it relays to and that fall 8 MiB behind must ask the primary for another parent.
