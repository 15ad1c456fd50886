# What the fixes of 0.2.0 cost a payment

The fixes for wrong answers and losses landed together, on a machine too busy to time them one by one. So this lists what each
adds to a payment's path, mostly by reading, and gives one timing for all of them.

| Fix | Adds |
|---|---|
| [A lock shows its last holder's commit](lock-handoff.md), with [locks on any number of rows](bulk-row-locks.md) | About three loads for a row lock |
| Sequences never repeat | An uncontended spinlock of the session's own, for each `nextval` |
| Commit records carry their time | A clock read and 7 bytes of log |
| [Outcomes of transactions](transaction-outcomes.md) | One small logged change when a writer rolls back |
| [`memory` is a limit](memory-limit.md) | A count for each allocation: 0.2% of one profile |
| [Statistics](statistics.md) | Timing each statement: 0.9% of that profile |
| Writers slow while checkpoints lag | Two atomic loads for a write |
| [A successor waits out the lease](leases-and-firewalls.md) | Nothing, but a killed primary costs 617 ms where it cost 58 |

With all of them and the new storage, the cached night logs 273 bytes a transaction where it logged 266, and commits the same
40,000 a second on the same CPU. Its p99 [differs by less than the runs do](commit-latency.md#the-later-stalls).
