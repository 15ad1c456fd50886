# Channels, portals and statements' names escaped the memory limit

**Found by** an independent tester (a model).

**How it showed.** Each took a node of 64 MB to about 300 MB, within every stated limit.

**Cause.** Channels and names were never counted, and portals only from the 17th.

**Fix.** All are counted by `heap::Kept`, a portal with its parameters and its plan.

**A regression on the way.** The first fix replaced the refusal from the 17th portal, and did not count cursors' rows. A second tester leaked
`SCROLL` cursors until others' updates failed. Both now apply (`test_leaked_cursors_are_refused_before_others_writes`).

**Left.** A connection's buffer for an unfinished message grows to 64 kB without asking, as part of what a connection costs.

**Test.** `test_channels_are_counted`, `test_the_parameters_of_cursors_are_counted` and `test_a_hoard_of_names_is_refused_and_others_go_on` in `tests/e2e/test_what_sessions_keep.py`.
