# A stored literal before IN or BETWEEN had one type for all comparisons

**Found by** an independent tester (a model).

**How it showed.** `'2026-01-01 12:00' BETWEEN opens AND last_day` found a row as a query, and none as a view. As a check it refused the row.

**Cause.** Stored text has one spelling for each literal, and the last comparison's won.

**Fix.** `SpelledTests` notes the left side after each comparison. If they differ, the stored text has each comparison spelled out. That holds for any type and inside a row, and needs no new form. A definition that was stored before has lost its literal, and must be made again.

**Test.** `tests/sql/cases/binding/literals_of_two_types.case`.
