# A foreign key's action mishandled identity columns

**Found by** an independent tester (a model).

**How it showed.** ON UPDATE CASCADE overwrote a column that is GENERATED ALWAYS, and SET DEFAULT gave an
identity NULL and so 23502.

**Cause.** The action knew only a column's default expression, which an identity lacks.

**Fix.** SET DEFAULT draws the next value, and any other change to an identity that is always generated gets
428C9, as in PostgreSQL.

**Test.** `tests/sql/cases/write/identity_children.case`.

**Cost.** None.
