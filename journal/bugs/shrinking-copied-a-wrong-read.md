# A shrinking file made a passing read fault permanent

**Found by** an independent tester (a model).

**How it showed.** A page near a file's end read with wrong bytes for a while. After a DROP of another table, its rows
gave XX001 for good.

**Cause.** Moving pages down copied whatever the read gave, without its checksum, and then cut the original off.

**Fix.** A page is moved only if it matches its checksum. No other code copies a stored page unchecked.

**Test.** `Shrink.SoDoesOneThatReadsWronglyForAWhile`.

**Cost.** A checksum for each moved page. A damaged page keeps its file from shrinking past it until it is repaired or
freed.
