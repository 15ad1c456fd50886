# TRUNCATE got into a split copy

**Found by** an independent tester (a model).

**How it showed.** The subscription ended as `following` with a part of the rows.

**Cause.** Only writers of rows were refused.

**Fix.** Every truncation, also a cascaded or applied one, and every change of type that rewrites rows, gets 55006 meanwhile.

**Test.** `test_a_part_of_a_copy_is_neither_changed_nor_published` in `tests/e2e/test_first_copies.py`.
