# A small table's truncations restarted a large one's copy

**Found by** an independent tester (a model).

**How it showed.** The copy began 11 times in two minutes.

**Cause.** The reader that met the truncated table ended all others.

**Fix.** They finish first, and only that table needs a new snapshot. The comparison does the same, for ten rounds. It still got
40001 now and then with a truncation every 30 ms or so.

**Test.** `test_a_table_that_is_truncated_before_its_turn_delays_no_other`,
`test_a_comparison_comes_back_to_a_table_that_was_truncated` in `tests/e2e/test_first_copies.py`.
