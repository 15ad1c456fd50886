# Duplicates under a deferred unique key came out of order

**Found by** an independent tester (a model).

**How it showed.** While a transaction had such duplicates, `ORDER BY slot, id` gave the key's first holder
first, and LIMIT picked the wrong row.

**Cause.** The planner took ties in any secondary index to lie in primary-key order. The first holder of a
deferrable key has no row key after its entry.

**Fix.** A deferrable index gives only the order of its own columns.

**Test.** `tests/sql/cases/query/deferred_duplicates.case`.

**Cost.** An ORDER BY that goes on past a deferrable key's columns needs a sort. Not measured.
