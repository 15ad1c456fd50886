# A domain's comment was not shown

**Found by** an independent tester's probe (a model's).

**How it showed.** `obj_description` gave NULL for it. A dump looks for it in the same place.

**Cause.** `pg_description` listed it under `pg_class`, since a domain is stored as a relation.

**Fix.** It is listed under `pg_type`, as a composite type's is.

**Test.** `tests/sql/cases/schema/comment_on_a_domain.case`.
