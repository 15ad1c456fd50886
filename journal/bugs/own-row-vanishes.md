# Under REPEATABLE READ a transaction missed a row that it had inserted

**Found by** an independent tester (a model).

**How it showed.** Others had used a key 17 or more times since the snapshot, and deleted it. The transaction
inserted that key and updated it. A cursor, or a subquery of the update, then lacked the row, and a wrong sum
was committed.

**Cause.** A walk down a chain takes any skip link to a version that the snapshot does not see, since all
newer ones are unseen too. The transaction's own earlier statements are the exception.

**Fix.** `View::step_back` takes no link while it is among the transaction's own versions. Those lie together
at the top, and bases were already left alone there.

**Test.** `OwnVersionsTest.AreNotSkippedForVersionsThatTheSnapshotMisses`.

**Cost.** A cursor that is older than many of its transaction's updates of one row steps through each of them.
Not measured.
