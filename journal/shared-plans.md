# Whose plan is it

## Problem

At first each prepared statement had its own plan and its own execution, with its buffers. That is
simple, and with 64 clients the session layer was a few percent of a payment's profile. With 384 the
profile went flat: every function that touched a session's state missed the cache, because each of the
hundreds of copies of the same five plans was cold by the time that it ran again.

## Options

- One cache for the node. It needs a lock or atomic counts on the hottest path, and executions would
  move between cores. Not built.
- Sharing the whole prepared statement. Two sessions with different snapshots or search paths would
  keep replacing each other's plan. Not built.
- One cache for each worker, of a plan with a stack of spare executions. Fibers never change thread, so
  it needs no lock. A statement keeps a pointer to its entry and checks it as before: same catalog
  object, same search path. Kept (`25433a1`).

## Result

Three workers, 384 clients, pipelined uniform payments, three alternating 5 s runs, on a shared machine
at a load average near 60. The two builds also differ by a few minutes of other commits.

| | User CPU for each payment | System CPU |
|---|---|---|
| Each session's own | 40, 42, 43 us | 25, 22, 27 us |
| Shared on a worker | 25, 24, 28 us | 19, 18, 21 us |

The cache is looked up by text before parsing, so it also replaced a per-session list of recent unnamed
statements, which had served drivers that send Parse every time.
