# `baton init --standby-of` was ignored in an old folder

**Found by** an independent tester (a model), with real clusters.

**How it showed.** It exited 0, and the settings still founded a cluster that is in charge.

**Cause.** A folder that has nodes keeps their settings.

**Fix.** It refuses unless the folder was made as that standby, with that lease.

**Test.** `test_init_makes_no_standby_of_a_deployment_that_it_has_written` in `tests/cluster/test_partner_identity.py`.
