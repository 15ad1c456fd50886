# `baton check` failed a sound cluster in the middle of its upgrade

**Found by** a model, while adding the comparison of nodes. No release had this.

**How it showed.** It exited with 1 while any node ran 0.4.0.

**Cause.** That release has no `baton_digest`, and any error counted against the node.

**Fix.** Such a node is left out of the comparison, with a line that says so. It [compares
itself](unchecked-node-was-trusted.md) when it is upgraded.

**Test.** `test_a_sound_cluster_passes_in_the_middle_of_its_upgrade` in `tests/cluster/test_check_of_nodes.py`.
