# The history checker excused every 40001 on a node that replaced its data

**Found by** a model, reading the checker.

**How it showed.** It did not. A replica that copied a peer's data after a mere pause, and so ended its reports, would have passed.

**Cause.** The brief lets a replica's query end with an explicit conflict error, so that 40001 is no wrong answer. But the manual promises more: a node replaces its data only for damage, a lapsed lease or
`baton recover`, among the faults that the checker's runs inject. The checker asked for no cause, took any message, and also excused a refused import.

**Fix.** It now needs the documented message, and one of those faults. The product is unchanged.

**Test.** `replace_its_data_without_cause` and `cancel_that_report_for_cleanup` in `tests/history/test_checker.py`.

**Cost.** None.
