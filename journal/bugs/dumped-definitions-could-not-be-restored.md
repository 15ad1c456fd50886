# A sound dump's definitions could not be restored

**Found by** an independent tester (a model).

**How it showed.** A dump passed its check, and its restore was refused: after the index of a replica identity
was dropped, after an identity's sequence was widened, when a default named a later table's sequence or a
value named a view, and with `-t` for a table with an enum.

**Cause.** The first two were printed wrongly. Tables were made in the order of their OIDs with everything
inside, and views came last. An enum went only with its schema.

**Fix.** The first two are printed rightly, and mended in older dumps. A restore moves defaults and checks
that name relations to later steps, and loads tables with `regclass` columns after the indexes and views.
Ordering the tables could not have handled cycles. A choice brings the enums that it names, unless the target
has them. The random test then found that parallel steps can get 40001 from each other, so those run again.

**Test.** `test_a_random_database_comes_back`, `test_what_once_spoiled_dumps_comes_back` and
`test_one_table_brings_its_enum_unless_that_is_there`, in tests/e2e/test_dump_fidelity.py.

**Cost.** Tables with `regclass` columns load with their indexes in place. An unfinished restore by 0.2.0
cannot be carried on by a later release.
