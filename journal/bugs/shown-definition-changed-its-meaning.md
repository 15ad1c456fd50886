# A shown definition changed its meaning

**Found by** an independent tester (a model), in unreleased code that had just begun to show implied casts.

**How it showed.** After a dump and restore, `DEFAULT '1.55'::numeric(3,1)` gave 1.55, a function of `anyelement` saw a domain's base type,
a value that was too long for a parameter's domain was cut, and an `IN` list of composites did not restore.

**Cause.** Each is a cast that was left out, or written out where the written form does more than the implied one. The comparison with
PostgreSQL's text had no such constants or functions.

**Fix.** A numeric constant keeps its modifier. No cast is shown for a user's polymorphic parameter, or to a domain over a type that can
have a length. A literal beside a row gets that row's type.

**Test.** `tests/sql/cases/schema/shown_meanings.case`. All six lines differed before.

**Cost.** Those two casts are missing where PostgreSQL shows them.
