# Memory that grows with the number of sessions

## The problem

[The limit on the heap](memory-limit.md) held up only code that asked. Parsing a short text, planning, compiling a block and
making an execution never did. Each is modest, but every session could do one at once.

| With `memory = "256MB"` | Allowed, MB | Before | After |
|---|---|---|---|
| 2,000 batches of 200 inserts | 410 | Over 1,270 | 349, and all commit |
| 300 plans of 3,000 partitions | 355 | 845 | 286 |
| 1,500 queries of 100 chained CTEs | 393 | 353, with 1,305 refused | 334, with none refused |

Each figure is the resident peak of one run, on three busy cores. Nothing was timed.

## The design

`runtime/heap_growth.h` has it. It acts only when half of the room that is kept for turns has gone too.

- While a query runs, any yield point asks for a turn if the statement has grown by half, and by 32 kB at least. A statement that does not grow is never held up, so it ends and frees what it has.
- Parsing and planning run inside `build()`. If no turn is free, the work is unwound, the session waits with only its text, and the work is done again. Such a waiter is never turned away for a crowd.
- One that has built something goes to the front of the queue.
- 48 requests of up to 256 kB need no turn, so that an operator's query gets past a crowd of batches.
- A transaction that already holds over 5 MB is left to the older rules. A restore of very wide tables on a small node was otherwise refused at its next plan.
- Nobody waits under a latch or a mutex, or while it cannot be cancelled. Commits are outside any such scope.

With room to spare, a yield point reads one flag, as before. A run of a query sets and clears another. A mutex counts itself in its fiber's account.

## Options that lost

Only the last was built.

| Option | Why it lost |
|---|---|
| Ask before parsing, by the text's length | A byte of text takes from 1 to 150 when parsed, so a statement with a long literal would wait for nothing. And each new kind of work would need its own estimate |
| Make planning `Refusable`, and wait in place | Each waiter keeps over 32 kB and its stack. Thousands of those fill the heap, and are then refused |
| Let sessions wait for a plan that another is making | It helps only with equal texts. Looking again after the wait gives most of that |
| Watch every yield point of a session | Logins, streams and the end of a session have some too, where an error ends the connection |
| Take a pass back once its holder has outgrown it | The next session took it, parsed, and outgrew it too. All 1,500 deep queries waited with 230 kB each, and the node took 582 MB |

## What remains

A waiter holds its message twice, in the connection's buffer and as the statement's text. That is up to 48 kB for each session, which the limit does not bound.
The work of a batch that waited is parsed twice. No node was run under a kernel's cap on memory.

Each worker keeps the plans of the function that it compiled last, whatever its share. With 32 workers, 1,000 calls of a function of 200 inserts took 403 MB, where 373 are allowed.
With 64 workers and 600 inserts, 128 calls took 1,491 MB. That cause was read from the code. Dropping the plans would have a trigger compile again for each row.

A node of 48 MB takes 89 MB under random inserts, where 76 are allowed. About a dozen threads each keep 2 to 4 MB in the allocator. With one merger in place of four it took 81 MB.
That was left out, since it was not enough and slows every small node's writes.
