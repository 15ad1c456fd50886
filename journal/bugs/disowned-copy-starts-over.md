# A disowned node set its half copy aside too

**Found by** an independent tester (a model).

**How it showed.** After a break in its copy, it made a second `given-up-…` folder and started over. No release had
this.

**Cause.** The mark lasts until a copy is whole, and was taken to speak of whatever the folder held.

**Fix.** It counts only while the folder is whole and shut.

**Test.** `test_a_disowned_node_sets_only_its_own_data_aside` in `tests/cluster/test_check_of_nodes.py`.
