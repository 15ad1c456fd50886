# A second standby of one name took the first one's place

**Found by** an independent tester (a model), with real clusters.

**How it showed.** A second standby was made under the default name. The region in charge then read only its etcd, and went on writing after the first was forced.

**Cause.** A partner was known by its name. The same name at other addresses counted as a move.

**Fix.** The record has the partner's cluster id ([the rules](../region-rules.md)). A caller with another id is turned away before its nodes' names are noted. Before cluster version 7, the id that was last seen stands in.

**Test.** `test_a_second_standby_of_one_name_waits_until_the_first_is_forgotten` in `tests/cluster/test_partner_identity.py`.

**Cost.** A standby that is rebuilt at other addresses needs `baton forget --standby` first.
