# Statistics without ANALYZE

## Problem

With fixed fractions, every grouping was 200 rows: `check.sql` built a million. Replicas cannot write
statistics, and a stored table of them would need a job to keep it fresh.

## Options

1. **A background ANALYZE that stores histograms.** It adds log, a catalog version for each refresh,
   which would end every cached plan, and a window after a load with nothing known. Not built.
2. **Only the trees' own estimates** of key ranges. Built first. It knows nothing of other columns.
3. **Sample a column when a plan asks**, in memory on each node (built): 500 rows, one from each of 500
   places, since neighbouring rows are alike.

On `four_tables` in `bench/analyst`, the estimates for a filter and a join went from 25 and 1,000 rows
to 140 and 5,600, where the truth is 125 and 5,233. The plan stayed the same, and so did the geometric
mean over 25 queries: 3.2 times PostgreSQL 18 before and 3.1 after, on a shared and busy machine, with
every query ahead afterwards. The gain shows where a filter is far rarer than it looks, as in the last
case of `tests/sql/cases/query/plans.case`, which changes from a hash join to lookups.

## What went wrong

Under the scan stress test, sampling took 94% of a replica's time and scans fell from over 10,000 a
second to about 1,000. Every session that found a sample stale took its own, and a probe had no upper
key, so it walked whole runs of deleted rows. The sessions' pins then held cleanup back, the table
grew, and the samples went stale again. Now one session samples while the others use what there is, a
column rests fifty times as long as its sample took, and a probe covers about eight entries.
