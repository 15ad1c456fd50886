# A planned switch stopped both regions when an etcd took no write

**Found by** an independent tester (a model), with real clusters.

**How it showed.** With the standby's etcd full or restored, the primary handed over and nobody could take the turn. With its own etcd full, an idle primary held every statement for good.

**Cause.** Each etcd was tried only with a read, and the command never looked for an objection.

**Fix.** Both trials are writes of the note. A swap that meets an objection fails and names `baton recover`. The command says that the primary goes on only if the primary says so.

**Test.** `test_a_full_etcd_calls_it_off` and the next in `tests/cluster/test_planned_switch.py`.

**Cost.** An etcd that fills between the trial and the swap still stops the primary until it is mended, since a refusal does not prove that no earlier try was applied.
