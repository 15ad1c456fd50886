# A rebuild took its maker's search path

**Found by** an independent tester (a model).

**How it showed.** Making a function whose name was in an indexed body rebuilt the index with another schema's helper. Lookups missed rows.

**Cause.** A body's names are found by the session's path, and an index does not record its writers' settings.

**Fix.** Before the change, the index's entries are worked out under a few likely settings, and those that give them again are used for the rebuild. If the
new keys still depend on something unknown, the statement gets 55000 until its session sets that.
Recording the settings of `CREATE INDEX` lost: a migration or a restore often has other ones than the writers, and older indexes have none.
The first try took any match for evidence, but `day + 1` in UTC gave the old keys of Tokyo by chance. Only the old functions' keys count now.
Dropping the last function of a name rebuilt nothing, though a call could then find a built-in one. That is followed too.

**Cost.** A rebuild reads the table at least twice more.

**Test.** `tests/sql/cases/schema/settings_of_rebuilds.case`.
