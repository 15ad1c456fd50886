# Fresh reads on a replica

## The problem

A replica may be behind, so an application that writes on the primary and reads on a replica can miss its own write.
`WAIT FOR LSN` mends that, but the application must carry a position from each writer to each reader, and a driver could not even pass it as a parameter.
With `baton.fresh_reads`, a snapshot has every commit that was acknowledged before its statement began, with no change to the application.

## Options

Only the last was built. The others were turned down by reasoning, with no numbers.

| Option | Why, or why not |
|---|---|
| Commits wait for every fresh replica, as with `remote_apply` | Writers pay for readers, and one slow replica of hundreds stops them all |
| The primary sends its position on a timer, and a reader waits for the next | A beacon that arrives after the statement may have left before it. Telling these apart takes clocks that agree |
| Ask the parent in the relay tree | Spares the primary, but each level adds a round trip, and a change of parent needs its own model |
| Each statement asks the primary, as an import by name does | A connection and a thread for each question |
| **Sessions share rounds of questions to the primary** | One connection for each replica that uses it, and one question in flight however many sessions wait |

## The rules

`models/fresh_read.pml` came first. It holds in 9.4 million states, and Spin finds the mistake in each variant without one of these:

- A session uses only a round that begins after its statement came. The one under way may have left before the commit.
- The primary answers only after a voter has confirmed it, in a round that began after the question came. It reuses the rounds of its own replies.
- The session then waits for replay.
- Under READ COMMITTED every statement asks again.

The answer is a position as clients number it, so one from before `baton recover` is never mistaken for a later one.

The wait is in `Session::admit`, which every statement passes, before the session looks at the catalog. Waiting where a snapshot is taken would be too late, since a
statement on a table that was just made fails when it is parsed. It would also wait once for each query inside a function, where the promise asks for one.
A function that [turns the setting on](bugs/function-turned-fresh-reads-on.md) waits at its first query.
An unnamed Parse and the Bind that came with it share a wait. `SET` does not wait, or a session on a replica that is cut off could not turn the setting off.

## What the tests showed

| Protection taken out | Found by |
|---|---|
| The wait for replay | `test_fresh_reads.py`. The history checker finds 80 stale views when replicas are paused under 2,000 transactions a second. It found none with a restart and a paused primary under 200, where replay beats the answer anyway |
| The voter's confirmation | `test_fresh_reads.py` |

The first asking thread looked for its stop every 100 ms, and a closing node joined it before it turned clients away. The history checker saw a session
that connected after the node had said that it was shutting down. The thread is now woken, and joined after the sessions have ended.

## What it costs

In runs of 12 s, the night's reports ran at [0.71, 0.95 and 0.72](../docs/performance.md#serializable-and-fresh-reads) of their rate without it, against an aim of 0.85. The replicas' cores were full either way, so a report took more CPU.
The primary spent 0.6 of a core on answering.

I guessed that nearly every report had a round of its own, and had a session let the others that are ready go first before it asks. On one busy core with 160 sessions that changed nothing:
the asking thread woke 0.2 times for each report and took 4% to 5% of the replica's CPU, with the change or without. It was dropped. That share would explain the run at 0.95.

To see where the time goes, three more pairs ran for 30 s with `--waits`, on another machine and with no change to how a replica asks. They gave 0.95, 0.88 and 0.87. **Why two of the short runs were so much worse is not known.**
The replicas spent 0.3 of a core more in the kernel. A report waited 4 ms for its round and 12 for replay, most of that probably in its worker's queue after each wake-up. Sessions that wait leave that queue short,
so admission lets nearly all of them in: 68 waited to be admitted, against 1,180 without fresh reads. Each then comes back to cold caches up to twice. Waking a session only once, after both waits, is the next thing to try.
