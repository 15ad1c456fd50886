# A policy that read its table through a view recursed

**Found by** an independent tester (a model).

**How it showed.** Everyone got 54001, superusers and dumps too.

**Cause.** Sessions share plans, so every policy was expanded for every reader, without end.

**Fix.** A policy that is met again through the same view is not expanded. In its place the plan gives 42P17 to a reader
whom policies bind.

**Test.** `tests/sql/cases/roles/policies_and_their_roles.case`.
