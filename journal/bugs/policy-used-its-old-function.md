# An old snapshot was read under a policy's old function

**Found by** an independent tester (a model).

**How it showed.** A function or view of a policy was made stricter, and a tenant was then granted `SELECT`. In a kept snapshot it read every tenant's rows.

**Cause.** Only the policies' own text was compared with today's.

**Fix.** The functions and views that they reach are compared too, and a difference gives 40001. So does a new function under the name of one that was renamed.

**Test.** `session/rights_in_the_past.case`.

**Cost.** Replacing such a function ends open reports that are bound by the policy, as `ALTER POLICY` does.
