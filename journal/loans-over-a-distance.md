# Writes on page servers, with 2 ms between the nodes

**Four suspects were cleared, and the ceiling was not reproduced. [Separate machines](the-ceiling-on-separate-machines.md) later showed its cause.**

## Problem

[On separate machines](the-night-at-100-gb-on-many-machines.md), writes stopped at 20,000 to 27,000 a second with a quarter of the primary idle, and many sessions waiting for admission.

## Putting a distance on one machine

The test machine's kernel has no netem. Sleeping in `send()`, as `slow_machine.cpp` does, also allows only one message in each sleep. So `bench/with_round_trip.sh` routes the loopback
through a TUN device, whose packets one thread hands back later. Asked for 2 ms, it gives 2.3.

    NEAR_PORTS=5500-5520 bench/with_round_trip.sh 2000 bench/run_night.py --size 10gb --port 5500 \
      --only writes --rate max --clients 1024 --memory 400MB --page-server-memory 3800MB --seconds 12 --waits

## One run, on a 32-core EPYC

It made 31,008 commits a second over 12 s, with p50 17 ms and p99 107, and the primary used 2.8 of its 8 cores.

| Suspect | Found |
|---|---|
| The pauses that gather questions | A loan took 3.0 ms, of which 2.3 are the network's |
| The lender's wait for its replay | It is within those 0.7 ms too. A smaller run had under one such wait a second |
| Misses under a lock | 26 a second, of 3.1 ms. Waits for locks: 18 a second, of 0.5 ms. In the smaller run, three in four were for a whole leaf where the primary had only a part |
| Admission's limit of 64 readers, which the journal had guessed | 100 were reading, on eight workers. The 28 that waited did so because 64 were ready to run |

That looked like the ceiling, and we first blamed pgbench for moving its sessions in waves. But only 430 of the 1,024 sessions were in the server on average, and there were 5,900 waits for `ReadLease`, of 3.7 ms.
That is one for each statement that each client prepares. pgbench does that synchronously, and each such reply [waits for a round of confirmations](confirming-every-reply.md). So each of its five threads
stood still for about 4.4 s of the 12. By arithmetic the rest ran at nearly 50,000 a second, above the 40,000 that the night needs.

Those rounds are newer than the run on separate machines, so they do not explain that. Its hosts took cores away, and its network ran on the machines' own cores. Neither happens here.

## Next

Run it for a minute with `--window 2`, beside a run with no delay. If that holds 40,000, only separate machines can say more, and the [events for each part of a loan](../docs/page-servers.md#when-the-pages-are-on-disk) will show where.
