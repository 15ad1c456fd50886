# What the night's driver measures with

The machine was shared with builds for every figure here.

**Dump workers are C++.** The dump's target is 500 MB/s of checksummed `COPY` text, and the clients have
10 cores for everything. Against PostgreSQL 15, a psycopg loop that checksummed each row of
`transfers` managed 22 MB for each second of CPU. The libpq client copied all three tables at
787 MB/s on 2.0 cores. The writers and reports stay stock `pgbench`, and the rest is Python.

**The exporter reads its checksums after the run.** Reading them first would put a whole extra dump
on the primary inside the measured time. Afterwards it costs the run nothing, and the exporter has to
see its rows through every version written since. Workers keep a count of each distinct result for
each range, so that all passes are compared. A checksum is a sum of row hashes, because `COPY` of a
query promises no order.

**Lag is measured by a client.** The engines' own positions would leave out the time that a reader
waits for a busy replica, and would not mean the same in both. The probe commits on a steady beat and
does not wait for the replicas, so a stall counts once for each commit that it delays. The price is
that the figure is an upper bound, which includes one query's latency.
