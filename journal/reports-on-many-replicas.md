# One report on many replicas

Every replica has every row, and can read under any snapshot. So a long aggregate needs no data to move but its partial results.

| What is sent | |
|---|---|
| The statement's text, with a range added | Each replica samples its own statistics, so it might plan otherwise, and it would need the session's role and settings. Not built |
| **The plan below a partial aggregate, a snapshot and a range of keys** | Chosen. Privileges and policies are settled where the statement starts, and the states are those that [parallel stages](parallel-queries.md) already exchange |
| Rows too, so that both sides of a join are divided | It would serve joins of two large tables, and many groups. Not built: those stay on one node |

Each node is offered six shares, and takes the next when it is free. With more, a slow node would hold up less, and each join's table would be built more often.
That number was not tuned. A share that fails or is late is run again elsewhere, so no answer depends on another replica.

Three replicas and their clients on three shared cores took two aggregates from 122 to 53-96 ms, and from 301 to 134-190.
Nineteen seeds of the differential tests, with every possible aggregate spread over two replicas, gave no wrong answer.

## What was wrong at first

- A policy such as `tenant = current_setting(...)` kept a report on one node, since the other replicas have no such session. Those calls are now worked out first.
- A narrow range of a large table was spread, though there was nothing to cut.
- The night's driver checks each replica by a sum, which the others then helped with. It now turns this off.

It has not been timed on replicas with cores of their own, nor beside the night's floors. `bench/time_reports.py --replicas 8` does the first.
