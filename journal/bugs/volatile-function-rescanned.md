# A slot function in a correlated subquery dropped changes for good

**Found by** an independent tester (a model).

**How it showed.** With constant arguments and a correlated WHERE, `pg_logical_slot_get_binary_changes` ran
for each outer row. The first run consumed the slot, and its other rows were never given.

**Cause.** A function in FROM was opened again at each rescan.

**Fix.** A volatile one that reads no outer column keeps its rows, as in PostgreSQL. It still streams if it is
the statement's only source.

**Test.** `tests/sql/cases/query/volatile_sources.case`.

**Cost.** Under a join or in a subquery its rows are stored, on disk if need be. Not measured.
