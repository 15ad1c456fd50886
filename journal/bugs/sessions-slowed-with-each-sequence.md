# A session slowed with each sequence that it had used

**Found by** an independent tester (a model), before any release had it.

**How it showed.** After 60,000 jobs that each made a temporary table with a serial column, a serializable `SELECT 1` took 40 times as long on that connection.

**Cause.** So that a retry could put `currval()` back, every serializable statement and every schema change copied the value of each sequence that the session had drawn from. Dropped ones were never forgotten.

**Fix.** A mark starts empty, and takes a sequence's old value when that is first replaced. Dropped temporary sequences are forgotten whenever the table has doubled.

**Test.** `tests/sql/cases/temporary/dropped_sequences.case` shows that live ones are kept. The tester's script shows the speed, which no test here may depend on. `tests/sql/cases/isolation/serializable_retries.case` shows that the values still come back.
