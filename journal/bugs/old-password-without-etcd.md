# A node without etcd took the old password

**Found by** a model, reading the code.

**How it showed.** The first superuser's password was changed. A replica that followed the primary, but could not reach etcd, went on taking the old one.

**Cause.** The password travelled only through etcd.

**Fix.** While etcd fails or has gone back, a node asks the voters for the same sealed value, at most once a second, and keeps the newest. That runs on a thread of its own,
since a silent voter must not delay a proposal. A voter of 0.4.0 hangs up on the question. Passing it with the log would have put the verifier in every archive.

**Left.** A node that reaches nobody [cannot know](../limits-after-a-loss.md).

**Test.** `test_a_node_without_etcd_learns_of_a_new_password`.

The call is new, so it waits for cluster version 5. Until then such a node keeps the old password.
