# The upgrade gave composite types and domains other OIDs

**Found by** an independent tester (a model), in [an earlier fix](asyncpg-cannot-send-a-nested-composite.md).

**How it showed.** An `oid` column that held such a type's OID no longer joined to `pg_type`. During a roll, two nodes gave one type two numbers.

**Cause.** That fix changed the OID that clients see for every row type, old or new.

**Fix.** Only objects that are made from cluster version 5 on get the lower numbers. The OID counter then skips ahead by 2^28, and that bit
of an object's own OID says which form its type has. A stored boundary would have kept OIDs short, but the casts of `regtype` are immutable and
know no catalog. The skip is a sum, since a fixed start would give OIDs again after a `recover` that lost it.

**Test.** `test_a_type_keeps_its_oid` and `test_only_a_new_type_gets_a_signed_oid`, in `tests/e2e/test_definitions_across_releases.py`.

**Cost.** No number is both the old one and below 2^31. So asyncpg still cannot send a field whose composite type or domain is from before
version 5, until that type is made again, as by a restore. New OIDs have nine digits.
