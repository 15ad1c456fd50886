# A cascade left the children that a trigger had touched

**Found by** an independent tester (a model).

**How it showed.** A BEFORE trigger renumbered an invoice's other lines, and those stayed when the invoice went.

**Cause.** The action passed over a child that had changed since its search, and one search served all of a statement's
parents.

**Fix.** Such a child gets 27000, as in PostgreSQL. If an action can run a user's code, each parent has a search of its
own, so a change to a later parent's children is no fault.

**Test.** `tests/sql/cases/routines/cascades_and_triggers.case`.
