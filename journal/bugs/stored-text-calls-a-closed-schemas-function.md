# Stored text could call a closed schema's function

**Found by** an independent tester (a model).

**How it showed.** A role with no grant named a protected `SECURITY DEFINER` function in a view, a default or eleven
other places, and got its result.

**Cause.** `USAGE` was checked at the call, and only if that bore a mark. Stored text has none, and nothing checked it
when it was written.

**Fix.** The mark is gone. `Binder::need_schema` checks a definition's author at once, and lists the schema in any other
statement, to be checked each time that it runs. The parser refuses the catalog's names by OID in a client's text.
Checking those in the binder would have stopped an owner from copying a default that another role wrote to a new
partition.

**Test.** `tests/sql/cases/roles/closed_schemas.case`.
