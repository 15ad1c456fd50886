# One plan for statements that differ in their literals

## Problem

A client that sends values in the text had every statement parsed, bound and planned. An interactive payment took 2.4 times the CPU
of a prepared one, and those three steps with their allocations were nearly half of a TPC-C-like transaction.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| What finds the literals? | The scanner that statistics already use, checked once against a real parse | PostgreSQL's scanner on every run: it needs a memory context, and is much of a parse |
| Where do they become parameters? | In the text, which is then prepared like any other | In the binder, by offset: views and functions have offsets of their own |
| Which ones? | Those in places known to take only a value. The rest are part of the key | All: `ORDER BY 1`, `GROUP BY a + 1`, `LIKE 'x%'`, `->> 'k'` and `OR 1 = 1` would change meaning or lose an index |
| Which plans? | Lookups of whole keys, and one range with no filter | Any that matches the first values' plan, with a timer to back off: one run for a common value could take minutes |
| What about errors and new shapes? | The statement goes the ordinary way | Mapping offsets back, and reading values again under locks |

A plan is made on the third run, so a statement that comes once costs only the scan.

## Result

Two workers, 500,000 accounts in memory, 32 clients of the night's interactive writes, in turn on a shared machine: 68 µs with literals
against 56 prepared, or 1.2 times. Under heavy load from other work it was 82 against 71 for the workers alone. Finding the literals is 2.4 µs of that.

Later, with payments alone on a heavily loaded machine, seven pairs in turn gave 0.91 to 1.22 times. In five of them the disk was stalling, which hides the difference.

On that machine sysbench-tpcc, with 8 warehouses and 16 clients, took 850, 1,408 and 836 µs of a standalone node's CPU for a transaction. PostgreSQL 18, in turn, took 2,971,
3,822 and 5,548.

As a check, a build that was not committed planned each statement's pattern before its first run. All 152 SQL case files passed, with 1,937
statements on a shared plan.
