# A schema change's second attempt kept the first one's cursor

**Found by** an independent tester (a model), by reading.

**How it showed.** `ALTER TABLE` called a function for a default, which opened a cursor. It then waited for a sequence that another transaction was changing, started again, and got 42P03: the cursor already existed.

**Cause.** The attempt put back a list of its own: settings, notifications and `currval()`.

**Fix.** It uses the list that savepoints use, `TransactionParts`.

**Test.** `tests/sql/cases/schema/repeated_attempts.case`.

**Wrong guess.** Deferred triggers looked as if they would fire twice. A default's function may not queue any.
