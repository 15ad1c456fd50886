# A restore did not say that it had skipped no transaction IDs

**Found by** a fixer (a model) who tried an old lead.

**How it showed.** Rows had ID 6,002 in a plain `bigint` column, and after a restore by a role that is no superuser the next ID was 8.

**Cause.** Such a restore is refused if a column is known to hold IDs. That refusal had replaced the note for all others.

**Fix.** It prints the call again. Nothing tells such a column from any other, and a role that could skip IDs could use them all up.

**Test.** `test_it_says_that_it_could_not_skip_transaction_ids`, in `tests/e2e/test_restores_by_other_roles.py`.
