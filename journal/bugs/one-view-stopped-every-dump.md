# One view stopped every dump

**Found by** an independent tester (a model).

**How it showed.** With a `regnamespace`, `regrole` or `regclass[]` literal in any view, `baton dump` and
`pg_dump` failed with 0A000.

**Cause.** Such a literal was stored by name, and read again without a session to look names up. So checks
with one failed too, and so did renaming a column under such a view, and a rename of the object broke the
view.

**Fix.** They are stored as OIDs and shown as names, like a `regclass`. The upgrade puts OIDs for the roles and schemas
in older text.

**Test.** `test_names_in_literals_follow_their_objects`, in tests/e2e/test_dump_fidelity.py, and `tests/formats/test_old_definitions.py`.

**Cost.** None. A `regclass[]` by 0.2.0 keeps its names, whose schemas are not known.
