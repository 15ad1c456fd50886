# `baton init` gave an added node a path on the operator's machine

**Found by** an independent tester (a model).

**How it showed.** With `archive_key_file = "backup.key"` in the others' settings, the new node's named the first node's folder in full.

**Cause.** Only `data_dir` was made relative again after the settings were read.

**Fix.** So are `log_dir`, `archive_dir`, `archive_key_file` and `s3.authority`.

**Test.** `test_an_added_node_names_no_file_of_the_operators_machine`.

**Cost.** None.
