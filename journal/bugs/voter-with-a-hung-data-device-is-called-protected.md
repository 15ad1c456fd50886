# A voter whose data device hung counted as protection

**Found by** an independent tester (a model).

**How it showed.** It went on syncing log, so nothing complained. When the primary died, there was no successor.

**Cause.** A voter was judged by its log alone, but must write to its data device before it is fenced.

**Fix.** By [the same probe](hung-data-device-keeps-the-primary.md), it shows as unprotected and is no heir after 5 s,
and is replaced after 10 s. It is then the last choice for any other place.

**Test.** `AVoterIsNoProtectionAndNoHeirAndIsReplaced` in `tests/cluster/hung_device_test.cpp`, and
`tests/cluster/test_hung_data_device.py`.
