# Choosing dropped partitions and their rules unnamed

**Found by** an independent tester (a model).

**How it showed.** `restore -t` gave a partitioned table no rows and said nothing. A partition alone lost its keys and triggers.

**Cause.** A partition's copies were left to its parent's steps, even if the parent was not chosen.

**Fix.** Partitions that are left out are named. One that comes alone keeps what it had from its table.

**Test.** `tests/e2e/test_dump_choices.py`.
