# Sockets: epoll or io_uring, and the cost of waking

## Problem

With one `recv` and one `send` for each pipelined transaction, the kernel still took about 40% of the
server's CPU for payments and 70% for `pgbench -S`. In the profile most of that was loopback TCP inside
`send`, and waking or switching threads. Entering system calls was under 1%.

## Options

Edge-triggered epoll with plain `recv` and `send`, against io_uring (`725e7f8`). There each read and
write is a request that the worker submits in a batch, with `DEFER_TASKRUN`. It does not use multishot
receives or buffer rings.

Four workers, 64 clients, a standalone node. Medians of four alternating 2 s runs, with the range. The
32-core machine was shared, at a load average near 80.

| | Thousands a second, epoll | io_uring | CPU us for each, epoll | io_uring |
|---|---|---|---|---|
| `pgbench -S` | 160 (81-211) | 99 (51-188) | 12.9 | 16.4 |
| Pipelined payments, uniform | 30 (20-46) | 29 (28-54) | 37.3 | 32.5 |
| Interactive payments, uniform | 15 (8-31) | 19 (15-22) | 92.4 | 83.9 |

**This does not separate them.** The ranges overlap, and two earlier rounds on a still busier machine
disagreed with each other about the sign. At best io_uring saves a tenth.

## Kept

epoll. A node must run where io_uring is forbidden, so io_uring would be a second path and not a
replacement. It also makes every interrupted wait a cancellation that can lose its race: the first
version dropped a client's cancel request when the send finished anyway, and a protocol test hung. The
comparison is worth repeating on a quiet machine.

## Also tried: polling before sleeping

A worker that has been busy polls for 50 us before it sleeps. To cancel out other load, one server
switched this on and off every 50 ms during one 6 s run, on eight workers. It gave 1.18 times the rate
for `pgbench -S`, but 0.92 and 0.93 for pipelined and interactive payments, so it was left out.

The same method showed nothing, within the 5% by which two identical settings differed, for letting a
lock's new holder preempt short work, for serving its socket first, and for looking at sockets every
40 us instead of 150. None of these was committed. The machine was overloaded nearly threefold, so
they are not ruled out on dedicated cores.
