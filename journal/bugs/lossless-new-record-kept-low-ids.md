# A new record left transaction IDs below 2^62 if nothing was lost

**Found by** a model, comparing the code with the manual.

**How it showed.** The voters ran while etcd lost its data, so their receipts ruled a loss out. IDs then went on from
where they were, though the manual puts them above 2^62. None was given twice.

**Cause.** The new record had the lead, but only a loss made IDs take it.

**Fix.** A primary that opens with such a record skips to the lead, as a restored dump does. That keeps a stream's
32-bit IDs and recent outcomes, and sequences do not skip.

**Test.** `test_ids_go_by_the_calendar_though_nothing_was_lost` in `tests/cluster/test_ids_after_a_new_record.py`.
