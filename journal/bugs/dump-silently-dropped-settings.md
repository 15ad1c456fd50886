# A dump silently dropped some things

**Found by** an independent tester (a model).

**How it showed.** Tables' and keys' options were lost. So were PostgreSQL's comments and replica identities,
and nothing listed its encoding, its connection limit or rights revoked on `information_schema`.

**Cause.** Nothing read them.

**Fix.** The first three are carried, and the others are listed like anything else that cannot be.

**Test.** `test_comments_identities_and_generated_values_are_carried` and
`test_an_encoding_a_limit_and_hidden_views_are_listed`, in tests/differential/test_dumping_postgresql.py.

**Cost.** A source that is not in UTF-8 needs one more `--leave-out`.
