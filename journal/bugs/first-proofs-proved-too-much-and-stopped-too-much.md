# The first automatic comparisons proved too much, and stopped too much

**Found by** an independent tester (a model), before any release.

| How it showed | Cause | Fix | Test, in `tests/e2e/test_proven_tables.py` |
|---|---|---|---|
| Every commit on PostgreSQL hung, where the subscription was its synchronous standby | The comparison's slot waited for writers, they for the applier, and that for the comparison's lock | Such a subscriber makes the slot without the lock | `test_a_comparison_holds_up_no_commit_that_waits_for_the_subscriber` |
| Later rows differed after a new generated column, or other fields in a composite type | Equal rows say nothing of a cause that lasts | Both are stops again | `test_equal_rows_do_not_prove_a_new_formula`, `test_equal_rows_do_not_prove_other_fields` |
| Every row twice | A table that left while `copy_again` was pending was forgotten, with its rows | It is remembered as one that has left | `test_no_copy_is_made_onto_rows_that_copy_again_kept` |
| A detached partition was missed if it was still a partition of something | Only having no parent counted | Its root is kept, on both sides | `test_a_partition_that_stays_one_must_go_here_too` |
| The refresh for a new partition hid a dropped one | The stop named only the new one | It names both | `test_a_drop_is_told_before_the_refresh_that_would_hide_it`, `test_a_new_partitions_first_row_hides_no_drop` |
| Stops for `json` as `jsonb`, text as a time, and a wider column | The comparison minded spellings, and any other modifier counted as narrower | It takes what the stream takes | `test_other_types_that_lose_nothing_stop_nothing`, `test_a_wider_column_has_no_copy_compared` |
| Stops for a `TRUNCATE` that is held back, and for a partition only here that left the publication | Taken for an unlogged load, and for a detach | PostgreSQL lets no listed table be unlogged. A detach goes by the roots | `test_a_truncate_that_is_held_back_stops_nothing`, `test_a_partition_only_here_may_leave_the_publication` |

Twenty runs under load also showed that the state stayed `following` for a moment after columns swapped names here. The view now sees that itself.

**Cost.** A synchronous standby stays `checking` until its publisher has a moment without commits.
