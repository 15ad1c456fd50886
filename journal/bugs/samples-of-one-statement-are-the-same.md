# All samples of a statement were one

**Found by** an independent tester (a model).

**How it showed.** Two samples of a tenth shared all their rows.

**Cause.** The seed was the time at which the client's statement began.

**Fix.** Each sample draws a seed in each run.

**Test.** `tests/sql/cases/query/lists_and_samples.case`.
