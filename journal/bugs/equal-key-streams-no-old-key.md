# An update of a key from 2.5 to 2.50 came without the old key

**Found by** an independent tester (a model), as a lead.

**How it showed.** A consumer that keeps rows by the key's text could not find the row.

**Cause.** The old key was left out if the tree's key was the same, and that is so for equal values.

**Fix.** The stored values are compared too, as PostgreSQL does.

**Test.** `tests/e2e/test_streamed_values.py`.
