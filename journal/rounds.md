# Serving writers in rounds

## Problem

At ten times the memory a transaction still cost the primary 101 to 124 µs on a virtual AMD EPYC (Zen 3), against 0.3.0's 120. [Earlier work](cpu-of-a-payment.md)
was guided by profiles from a Xeon, where workers take half as long. So this began with a profile on the EPYC itself.

## Method

Writes alone, with two replicas, 21 million accounts, 512 MB and 256 clients, after merging had begun. One such machine differs from itself by a fifth between
runs. So a scratch build read its settings from shared memory, and they took turns every half second within one run. Figures are medians of 6 to 16 such windows.
**In all but one of the comparisons the host was taking cores**, up to five, so the totals are high and differences under 5% mean little.

## What the profile showed

The kernel had 42%, and no function of ours had more than 1.3%.

| | Share | Cause |
|---|---|---|
| Sending replies | 14% | Over loopback that includes the client's receiving, and 4% is waking it |
| Starting reads | 10% | 0.46 calls a transaction, so a call held only two or three reads, and each tells the device at least once |
| Sleeping for a slice's mutex | 2% or more | A miss takes it up to four times, and there are nine slices |
| Giving back a fiber's stack | About 2% | Each split went past the 32 KiB that is kept. Giving that back interrupts every core, and so does the next write to it |

The first guess, that a miss is handed between threads, was wrong: it never leaves its worker. A worker slept only 0.18 times a transaction.

## Rounds

A busy worker looked at the disk every 40 µs and at its sockets every 150, and each finished read woke an idle one. Where every request then waits for a batch
of log, that hurry gains nothing. First the constants were changed, for all requests:

| µs for a transaction | Eight workers | Four, on a quiet host | Calls to the disk; to `epoll` |
|---|---|---|---|
| As it was | 158 | 108 | 0.76; 0.80 |
| Look every 200 and 300 µs | 164 | | 0.62; 0.53 |
| Every millisecond | 151 | | 0.49; 0.33 |
| Reads wake nobody | 152 | | 0.69; 0.70 |
| No limit from the disk's budget | 168 | | 0.74; 0.82 |
| Pinned workers | 165 | 104 | 0.79; 0.85 |
| Batches 1.5 ms apart | 157 | | 0.76; 0.81 |
| Every millisecond, and no limit | | **91** | 0.20; 0.12 |
| That, pinned, and reads wake nobody | **136** | | 0.29; 0.20 |

Only together do they gain, since any one of them alone breaks the groups up again. But a report would pay a millisecond for each miss, and so would the holder of a hot lock.
So what is kept applies only to a worker whose last 64 requests all committed, and only to the reads of look-ahead, which come before any lock.

| With five cores taken by the host | µs | Calls that start reads; to `epoll` |
|---|---|---|
| As it was | 159 | 0.46; 0.82 |
| Rounds of up to 600 µs | 155 | 0.34; 0.33 |
| Those, with sockets every 150 µs, or 1,500 | 155, 162 | 0.37; 0.44 and 0.35; 0.30 |
| Those, with no limit from the disk's budget | 151 | 0.18; 0.30 |

The budget had fallen to eight reads a worker, and the rest of a round then went one at a time as those ended. So look-ahead's reads no longer count
towards it. That was a partly wrong reading of the last row: the switch also freed the merger, whose writes go singly and are among those calls. As kept, they are 0.30.

## What rounds cost

On another host, which was taking up to a core just before. With 256 clients that each wait for their reply, a longer wait shows as a lower rate.

| Thousands a second; µs | First run | Second |
|---|---|---|
| Without rounds | 53.0; 112 | 45.7; 133 |
| **Rounds** | 50.5; 100 | 40.1; 134 |
| But a finished read wakes its worker | 49.4; 97 | |
| But sockets every 150 µs | 49.4; 105 | |
| Both of those | | 44.0; 124 |
| With batches 1.2 or 1.6 ms apart | 48.0; 100 | 42.5; 122 |
| With pinned workers | 49.5; 98 | |
| Spinning six times as long for latches and mutexes | 47.7; 100 | |
| With every saved commit woken by the log's thread, as before | 48.8; 100 | |

Taken together, the variants with rounds use 5 to 11% less CPU and make 8% fewer commits, which is about half a millisecond each. They are kept because the
night's rate is fixed and its primary is short of cores. Whether the wait comes from the rounds, or from syncs behind more reads, is not known.

A worker now looks at its sockets once more before a nap, which took 0.4 to 0.6 ms off [the cached night's](the-cached-nights-tail.md) median.

The last row shows no gain from letting each worker release its own commits, where the profile promised 1.5%. That is below what these runs can see.
It is kept because the old way grows with the batch, on one thread. Longer spins cut yields and parks by two thirds, gained nothing, and are not kept.

In turn with 0.3.0 ([figures](figures-of-earlier-releases.md#writes-alone-beyond-memory-on-030-and-040)), the one quiet pair gave 1.61 times the rate and 0.66 of the CPU. That includes
index inserts that read nothing. The other two pairs gave no gain. Their syncs took twice as long and their profile had the same shape, so we blame the host, but
have not ruled out older data.

Rounds at first also slowed a lone writer whose worker was running a long query, since its socket was looked at only every 600 µs. They now need a commit
to be waiting. On a loaded Xeon, in twelve runs of each in turn, its insert went from 1.2 ms (0.9 to 3.1) to 0.8 (0.6 to 1.5, and once 8.8).

## Also tried

| | µs, against 168 | Verdict |
|---|---|---|
| Sleeping for a slice's mutex at once, as before | 172 | Spinning first is kept |
| Buffers registered with io_uring | 174 | No |
| Never looking at a fiber's stack | 174 | No |
| Prefetching the next fiber's stack | 167 | No |
| The program's code in huge pages | 167 | No. A worker runs through 520 pages of code, the kernel's included, so we had expected more. Perhaps the host's own pages are small |
| The heap in huge pages | Workers took 145, against 142 | No, and it costs memory |
| Sessions on four of the eight workers, without rounds | 108, against 101 to 124 in other runs | No. A session cannot move when the load grows |
| Only a payer's row in the pool, in place of its leaf | Not built | Reads are 1.09 to 1.17 since index inserts read nothing. By arithmetic, payees would gain what payers lose |

Look-ahead now finds a plan's keys once, and reads only their parameters. That part of a profile went from 1.1% to 0.5%.

Three more were timed by the cycle counter on that Xeon, and are not kept. Prefetching a queue's newest chunk as its page is asked for moved 0.4 µs from the load to
the asking. Looking all of a request's leaves up in one loop saved 0.2 µs, and a cheaper look at the stack 0.05 of its 0.8.

## What is left

The session, protocol and executor take roughly 38,000 instructions of a transaction, by callgrind. A
separate path for prepared one-row changes might save a tenth of the CPU. It was not built, since it would repeat the rules of all three layers. Nothing else is
worth more than 2%: following a queue's chunks, overlapping look-ahead's descents, decoding a row once for its read and its write, and merging in groups.
