# Running one query on several cores

## Problem

A query ran on one core. On `bench/analyst` that gave 3.1 times PostgreSQL's speed on a busy machine,
but only 1.1 times on the worst query, and PostgreSQL would use its parallel workers on an idle one.
A replica must also keep short reports quick while such a query runs, and a reader's pin, its
cancellation and its memory limit must keep working.

## Options

1. **Parallel operators:** a hash table that all cores build and probe, with barriers between phases.
   It moves the least data, but every operator and every spill path needs a second, concurrent form,
   and a core cannot leave between barriers. Not built.
2. **Streaming exchanges,** with producers and consumers running at once. Producers then live on while
   a cursor is idle or the session writes, and the view is no longer safe to share. Not built.
3. **Stages that store their rows** (built, eb3b543). A fragment is simply opened again for each
   piece, so no join, sort or window changed, and all of them still spill. A helper can join or leave
   at any piece. The price is a copy of every row that crosses an Exchange.

The split is made for each run, not in the cached plan. It depends on settings, and on how wide a
parameter's range really is: the night's `range_summary` reads 20,000 rows whatever the plan guessed,
and should not pay for stages.

## Results

One 8-core virtual machine, 0.5 GB, PostgreSQL 18 with up to 7 parallel workers:

| | Geometric mean | Worst |
|---|---|---|
| First run of the first set | 16.6 | 4.2 |
| The same once PostgreSQL had huge pages and more workers for each scan | 16.4 | 2.4 |
| First run of the skewed set, never tuned to | 4.2 | 0.16 |

On 8 cores of a 32-core machine, with 4,000 `statement` reports a second beside sessions that group
whole tables of 3 million rows. Three runs of each commit, taken in turns:

| Scanning sessions | Pairs of scans a second, 679c398 | 5ef2dff | Short p99 in ms, 679c398 | 5ef2dff |
|---|---|---|---|---|
| 1 | 1 | 9–12 | 0.8 | 1.1–1.8 |
| 4 | 3–5 | 11–13 | 1.2–3.1 | 1.0–1.3 |
| 32 | 5–6 | 7–9 | 4.2–4.7 | 2.1–2.5 |

Even the saturated node got more done, probably because 64 small hash tables miss the cache less than
one large one. The scheduler also changed between those commits, so the p99s are not this work's alone.

## What the skewed set found

| Query | Ratio at first | Cause | Change | Ratio next |
|---|---|---|---|---|
| `either_party` | 0.2 | An OR read the table | One index scan for each branch | 1.4 |
| `wide_frame` | 0.2 | Each row's frame was added up afresh | Merging saved states | 2.4 |
| `json_groups` | 0.4 | Each operator built a tree | Reading the canonical text in place | 1.6 |
| `referral_depth` | 0.8 | The table was scanned again in each round | Its hash table is costed once | 4.9 |
| `city_brands` | 1.2 | Each seek copied a 16 KB leaf, and a sample cannot see three rows a key | Short copies; distinct values from the index | 3.0 |
| `latency` | 1.1 | One core sorted | Sorting by ranges | 1.0 |
| `deep_page` | 1.6 | The same | The same | 0.9 |

The last two did not improve at first. `deep_page` was never split, because the cost of a sort under a
LIMIT looked smaller than that of moving its rows. `latency` was sorted in parallel and then again by
the aggregate, on the guess that sorting sorted rows is nearly free. It took 255 of 409 ms.
With both mended (60eef81) they gave 3.7 and 1.5. In that run `wide_frame` gave 1.7, and `either_party`,
which is too short to time well this way, 0.8.

## What went wrong

- **Lanes' buffers broke a 64 MB node,** which peaked at 73–76 MB. They are a few megabytes each and
  outside any reservation, so helpers are now limited by the node's memory.
- **ThreadSanitizer reported the shared error,** whose count of references lies inside libstdc++. The
  caller now takes it out of the shared state before throwing it.
