# Making `memory` a limit

## The problem

Operators reserved memory, and nothing else did. With `memory = "256MB"`, 300 sorts took 1,029 MB in merge buffers,
sixteen 50 MB statements 1,676 MB though all were refused, and four casts of a 4 MB array to `jsonb` 931 MB. Each
came from another allocation that nobody had thought to count, so counting those three would not have ended it.
And 30% of `memory` was kept from the cache for queries that mostly used a few megabytes.

## The design

The program's `operator new` measures the whole heap, in a counter of each thread's that is passed on every 64 kB.
A statement is held up only at places that are known to be safe: between batches, before a large value or message,
and at an allocation of 1 MB inside a function or a conversion. Commits and replay pass none of them.

Near the limit, statements take turns. A turn is given only while there is room for everyone who has one to
triple, so that they finish instead of all stopping half-way. The cache now has 95% of what the node does not need
for itself and its sessions: 918 MB of 1 GB, where it had 700.

## What was tried

Peak resident memory in MB, from `tests/e2e/test_memory_limit.py` with 256 MB, a full cache and 32 workers. The
machine was busy, so no times are given.

| | 2,000 sorts | 300 joins | 100 values of 10 MB |
|---|---|---|---|
| Allowed | 400 | 354 | 348 |
| The heap limited, and the allocator left alone | 421 | 453 | 835 |
| Big blocks returned to the kernel, beyond a share for each thread | 394 | 401 | 263 |
| And mimalloc returning every free page while statements take turns | 350 | 299 | |

- Limiting what is allocated was not enough. mimalloc keeps what a thread has freed for that thread, and 32
  workers that each ran one large statement in turn kept 32 times its size.
- Returning every free page always also kept the peak down, but adds system calls to ordinary reports.
- The first queue granted only what fitted. Joins that had all begun together filled the heap, none could finish,
  and half were refused over 200 s. One statement at a time may now go 8 MB past the limit.
- Any waiter of 20 s was refused the moment that the heap was full, though the queue was moving, and so was one whose
  turn had lapsed on a slow machine. Now only a queue that has stopped, or a large request that others keep passing, gives up.
- Those two were wrong guesses at why a few of 200 joins failed. A parallel query's helper joined the back of the queue,
  so its session waited out its turn, another began, and the heap filled with half-done joins. Helpers now go first.
  Queries that began together also overshoot before they next ask, so a small one may lead however much those hold.
- Taking turns is for overload. 2,000 sessions running the night's prepared reports on one node with 1 GB used 70 MB of
  heap, and none waited. Unprepared they want 317 MB, and with `memory = "512MB"` they all queued: none failed, but each
  took nearly twice the CPU. Handing a turn straight to the next in line changed nothing, and was taken out.
- Throwing from any allocation was ruled out without trying: the tree and the lock table allocate half-way
  through changes. So was waiting in one, since those hold latches.
- A cache that shrinks when queries grow would give it the last 5%. It would have to write dirty pages before a
  query could go on.

## A failover during a check

A primary with `memory = "1GB"`, on a machine that left it about that much, was replaced while `check.sql` ran. The
kernel had under 100 MB free and read the disk at over 1 GB/s. Pages are read directly and the check reads its
spills once, so that rate points to the kernel dropping and rereading what little else it caches: the program's
code. A primary whose protocol thread waits 2 s for that is replaced. This is inferred, and was not reproduced.

All three parts of it are closed. Queries are within the limit, temporary files beyond the first 128 MB are written
behind and dropped from the kernel's cache, and the code is locked in memory. Direct I/O for temporary files would
make small spills, which now never reach the disk, wait for it.

Later, a primary with `memory = "64MB"` ran `check.sql` over 400,000 accounts for 25 s on a busy machine. It kept its epoch, had no major fault, and all of its program
and libraries were locked. The machine was not short of memory, so this shows only that the kernel has no code left to drop.

## Not measured

What C libraries allocate. The parser's share is estimated from the text, and TLS's is part of a connection's cost.
