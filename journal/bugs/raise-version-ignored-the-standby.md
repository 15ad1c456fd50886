# `baton raise-version` did not look at the standby

**Found by** reading the code.

**How it showed.** A standby on an older program was cut off. And a new standby began at the newest version, so promoting it raised its partner's.

**Cause.** The command read only its own members, and a new cluster got its release's newest version.

**Fix.** It reads the standby's members too, and refuses if it cannot. A new standby starts at version 6, and takes its partner's.

**Test.** `test_a_pair_of_0_6_0_rolls_forward_and_back` and the next in `tests/cluster/test_partner_identity.py`.
