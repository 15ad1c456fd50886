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

## A busy cluster

Shares may cost half as much again as the whole, and a late one is run twice. A replica used to take them however busy it was. Now, if none of its workers is asleep,
it sleeps for 0.4 ms, and refuses if other work took half of that. The caller leaves it out for a second, and runs what is left as one range. That saving was not measured.

**Wrong guess: spreading slowed the night's reports at 100 GB.** By the code, none of them is ever spread. But the range summary's plan is made for any range, and on so large a table it
looked worth spreading. So each run measured its range twice, and each measure borrowed up to ten whole leaves, one after another. It now reads the two at the ends, once.

## Eight replicas

[They are 2.0 to 4.2 times as fast as one](figures-of-earlier-releases.md#reports-beyond-memory-and-on-many-replicas-on-030-and-040), where the target is 5. Each aggregate took 23 to 54 ms more than an eighth of its time alone.
That was not traced. With three replicas, a profile put under a tenth of the CPU outside the aggregate itself, so it is probably waiting. The suspects are a new connection for each query,
the import of the snapshot for each of six shares, and shares that move to a node with no chunks of them.
