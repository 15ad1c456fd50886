# An old snapshot kept a definer's rights

**Found by** an independent tester (a model).

**How it showed.** After `ALTER FUNCTION ... SECURITY INVOKER`, an open transaction still wrote as the owner.

**Cause.** An outdated definer was refused only if its owner had changed too.

**Fix.** A REPEATABLE READ transaction gets 40001 if a definer, or a function that it calls, has another body, settings
or security by now. One that was dropped still runs if it can only read.

**Cost.** Replacing such a function fails the reports that call it afterwards.

**Test.** `tests/sql/cases/roles/old_snapshots.case`.
