# A dump left publications, grants and settings out without a word

**Found by** an independent tester (a model), as a lead.

**How it showed.** With `-t`, publications and the database's grants were not named, though the manual says so. Nor were the first
superuser's own settings.

**Cause.** Only steps that belong to a table were reported.

**Fix.** Each is named on standard error.

**Test.** `test_what_a_dump_leaves_out_is_named`, in tests/e2e/test_dumped_extras.py.
