# One statement read two snapshots under one name

**Found by** an independent tester (a model).

**How it showed.** Two calls of `baton_rows_at` gave totals of 100 and 150, while a job gave the name to a new snapshot.

**Cause.** Each scan looked the name up when it first gave rows.

**Fix.** A run holds each snapshot that it has imported, by name or token, to its end. Its scans share the import, and so do the stable functions that it calls.

**Test.** `session/rights_in_the_past.case`.
