# A schema change waited for the whole of a `pg_dump`

**Found by** an independent tester (a model).

**How it showed.** Beside writers that overlap, ALTER TABLE waited until a `pg_dump` on the primary had ended, and held
up the writers of tables that it had already changed.

**Cause.** A request for a table stands aside for holders that outlast its turn. It counted holders that were not in its
way, such as ACCESS SHARE, which came with the eight lock modes.

**Fix.** It counts only holders that conflict with it.

**Test.** `SlowWritersTest.ItDoesNotStandAsideForAHolderThatIsNotInItsWay`.

**Cost.** None.
