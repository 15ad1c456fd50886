# `baton init` and `baton up` overwrote the only key or password

**Found by** an independent tester (a model).

**How it showed.** With `ca.crt` moved away, `init` made a new authority over `ca.key`. `up` in a folder of
`init` overwrote `env`. A second `up` forgot an edited `data_dir`, and was ready with an empty database.

**Cause.** Each looked for one file only, or for none.

**Fix.** An authority is made only where both files are missing, and never for a deployment that has nodes.
`up` refuses a folder with an `env` and no cluster of its own, and gives a data folder only to new nodes.

**Test.** tests/e2e/test_only_copies.py.

**Cost.** None.
