# A table's owner could act as a partition's owner

**Found by** an independent tester (a model).

**How it showed.** A role added a check, a default or a trigger to its table. It ran as the superuser who had made a
partition, and made the role a superuser.

**Cause.** Changes reached partitions with no check of ownership, and upkeep and foreign keys' actions took the
partition's owner.

**Fix.** Those changes now need the rights that PostgreSQL asks for. That was not enough, since a later partition
inherits what is there. So where a partition's owner has all the rights of an owner above it, the lesser one acts.

Upkeep runs an inherited expression as the owner of the table that it came from. A role cannot detach another's
partition that uses its functions or domains.

That missed [unrelated owners](cascade-lends-a-partitions-owner.md).

**Test.** `tests/sql/cases/roles/acting_as_an_owner.case` and `upkeep_by_a_superuser.case`.
