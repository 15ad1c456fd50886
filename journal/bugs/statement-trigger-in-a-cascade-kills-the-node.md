# A statement trigger in a cascade ended the node

**Found by** an independent tester (a model).

**How it showed.** A partitioned child's BEFORE statement trigger deleted its rows, and the node aborted with "a locked
row changed". With an update, the row and its index came to differ.

**Cause.** The action's writer looked for later changes only if a list of a table's parts showed a function. The list
lacked the triggers of the tables above it, and all `WHEN` conditions.

**Fix.** The list is gone. `StatementWrites` counts everything that the shape names, in the table's whole lineage, and
an action has one of its own. The statement gets 27000, as in PostgreSQL.

**Test.** `tests/sql/cases/routines/cascades_and_triggers.case`.
