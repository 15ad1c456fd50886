# A refused restore rewound the live database's sequences

**Found by** an independent tester (a model).

**How it showed.** Restoring a dump by 0.1.0 over its own database listed the clashes and failed, and every
sequence was back at the dump's value.

**Cause.** The trial of the definitions ran `setval`, which no rollback undoes. Version 1 does not say which
steps belong to a refused object.

**Fix.** Sequences' states are a list of their own, which is never tried, and runs only once everything else
has been accepted. A dump of version 1 with a clash is not tried further.

**Test.** `test_a_refused_restore_of_version_1_leaves_sequences_alone`, in tests/e2e/test_dump_fidelity.py.

**Cost.** None.
