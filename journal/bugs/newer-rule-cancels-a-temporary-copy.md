# A domain's newer rule cancelled a report's temporary copy

**Found by** an independent tester (a model), after [the fix for temporary tables](temporary-table-skips-a-domains-rule.md).

**How it showed.** On the primary, a REPEATABLE READ transaction got 40001 for `CREATE TEMP TABLE ... AS`, though every value kept the new rule. 0.5.0 made the copy.

**Cause.** The write was refused for its table's types, before any value was seen.

**Fix.** The table writer runs the newer rules on each value that goes into a temporary table, and gives 40001 only for one that fails. Every write ends there, also a foreign key's action.
Checking the table at the statement's end lost: a loop would scan it again and again, and older rows may break a rule that `ALTER DOMAIN` could not check them against.
A change of columns still gets 40001, as does a rule that calls a function that is newer than the snapshot.

**Test.** `tests/sql/cases/values/newer_domain_rules.case`. One of its statements had asserted 40001 for a value that keeps the rule. It now copies one that does not.
