# Passing locks on before a commit is saved

## Problem

A row that is locked until its commit is saved changes hands once a replicated sync. Passing it on when
the commit is appended removes that limit, at the price of the two positions in `src/txn/README.md`, and of
every hazard in `tests/txn/early_release_test.cpp`. Is it worth them?

## Both ways

`18a8113` holds locks until the commit is saved, and `8374214` undoes it. One 8-core virtual machine with
the primary on 4 cores, two replicas on 2 and pgbench on 2; 500,000 accounts, 64 clients, unthrottled. Three
alternating runs of 6 s, in commits a second. Every answer was right.

| | Until saved | Until appended (kept) |
|---|---|---|
| Uniform | 59,500, 52,500, 46,500 | 50,000, 61,500, 54,300 |
| Zipfian | 23,200, 22,600, 22,600 | 49,900, 49,500, 45,100 |
| One account in 30% | 7,300, 6,600, 6,500 | 56,600, 55,700, 50,800 |
| Zipfian, interactive | 15,600, 11,900, 12,200 | 20,900, 21,900, 16,900 |

With no hot row they cannot be told apart. With one, holding the lock allows about 1,600 hand-overs a second
whatever the skew, on loopback, so the night's 40,000 is out of reach. Between machines a sync takes three
times as long, and the gap would be wider.

A first attempt on the shared 32-core machine was useless: the same build gave 68,000 and 10,000.
