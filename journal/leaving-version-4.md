# Leaving cluster version 4

## The problem

Release 0.5.0 served beside 0.4.0, whose functions give other keys. Six known bugs came of that: an old node missed rows in partitions, an old primary took duplicates
or refused inserts, and a damaged voter could lead. No code in a new node can bind an old one. Two more did not need an old node. The mend chose its tables by the text of functions,
and two voters with the same skipped log opened after 10 s.

## Where such a cluster lands

| Option | Outcome |
|---|---|
| Go on serving at 4, with suspect tables shut until the version is raised | Rejected on paper. Old nodes still answer from those tables, and the gates stay for another release |
| Stop every node, and land on 5, by raising the log as it opens | The first plan, since the code did that already. It failed on paper: a replica at version 5 cannot tell whether its primary runs 0.5.0, which will never make the stronger mend. So it cannot wait for it. Nor could the mend store that it was done |
| Land on 6 as the folder opens | Rejected on paper. A stale folder, started in a cluster at version 5, would raise that cluster when it came to lead |
| **Land on 6 when a log of version 4 first leads** | Chosen. It is one condition in `Log::lead`. The best log wins, so a stale folder never decides, and the epoch's first record carries the version as in any raise |

The price is that such a cluster cannot go to 0.5.0 afterwards. It could not have gone back to 0.4.0 in any case.

## Storing that a table has been compared

Shape format 6 adds no field, and says only that. A node takes no client while a table of an older format has something to compare.

That wait has a trap, which 0.5.0's formats show: it adds columns and indexes to a table of format 4 and leaves the format alone. A replica that waited for those would wait for ever. So a table with
nothing to compare takes the newest format with its next change, and at version 5 a replica waits only for the indexes that 0.5.0 is sure to mend.

| For folders that 0.5.0 has upgraded | Outcome |
|---|---|
| A mark at version 5 in bytes that 0.5.0 skips | It would work, but no new form may be stored before version 6 |
| Each new primary compares, until version 6 stores it | Built first, to end stale values early. Every failover then held up writers, and going back to 0.5.0 overwrote the values that had been marked |
| **Compare once, when the version is raised** | Chosen. Until then such a table answers as under 0.5.0. Tables that 0.5.0 made itself are told by their OIDs, and left alone |

## When a value differs

Computing it again is right if a correction caused the difference. But a falsely `IMMUTABLE` function may have read a table or the clock, and then the stored value is the only copy. The first rule was to compute again unless
the functions named either. A review (by a model) showed two losses in that. A replaced function or a widened column rightly leaves old values, and those were overwritten in silence. And a column that waited at version 5 was overwritten after going back,
since 0.5.0 takes that mark for "compute again".

The second rule overwrote them only if a body showed something that was corrected, and no function had been replaced or read more than its arguments. The same tester broke that with any `regexp_replace`,
beside a renamed label, a widened column or the keyword `user`. Nothing records the first two, so no longer list could be right.

So a column that calls a function is never overwritten. If it differs it waits with 55000, from version 6 on, and the operator keeps the values or has them computed. The price is that a slug made with `unaccent` needs that step too.
Only a column of built-in functions, which follows from its row, is computed again unasked. One that reaches neither a function nor a correction is not compared.
Indexes and checks hold nothing that cannot be had again, so the second rule still decides for them: the review also had a sound index on a function of `current_setting` rebuilt with other keys.

The first version made a column wait whenever it depended on a time zone that no role had stored. An existing test showed how common that is: `v::date`, written from Tokyo. Now every zone and order of dates is
tried, each only as far as its first wrong row, and values that one of them explains are kept. Search paths are not guessed, since what they find would run with the owner's rights.

## A stale key before the raise

A unique generated column can hold a value that 0.4.0's function gave. A second row with the same inputs then gets today's value, and no conflict. That cannot be closed at version 5.

- Any node of 0.5.0 may lead until the raise, and takes that row. So the raise has to cope with such rows whatever this release does before it. It does: the column waits with 55000, and computing it again fails with 23505.
  `test_the_raise_finds_a_duplicate_that_a_stale_key_took` runs both releases.
- A primary of this release could compare in memory, and refuse writes where values differ. But a value that a replaced function or a renamed label rightly left differs too, and there PostgreSQL takes the second row.
  Nothing records which past it was. Only the operator can say, and version 5 has no place to store that word. So a sound table would refuse writes until the raise, which is the step that cannot be undone.

## The third voter

A primary on probation no longer stops waiting for a voter, nor replaces it. `baton recover` ends the wait if a majority has the same pages.
A third voter that comes back empty copies the others and agrees with them. Its folder was the only evidence, so nothing is left to wait for.
