# A domain over a composite was not checked

**Found by** an independent tester (a model).

**How it showed.** A procedure took, and posted, a transfer that its argument's domain forbade.

**Cause.** Whatever had fields was converted field by field, and never as a whole.

**Fix.** The caller casts an argument. A variable or result checks the whole row before it takes any field.

**Test.** `tests/sql/cases/values/domains_in_functions.case`.
