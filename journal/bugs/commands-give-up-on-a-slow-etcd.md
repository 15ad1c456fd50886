# One slow answer from etcd ended an operator's command

**Found by** `test_an_etcd_that_is_restored_while_all_are_down_brings_no_old_voter_back`, on an overloaded machine.

**How it showed.** `baton recover` failed with "etcd does not answer", though etcd was running.

**Cause.** A command asked each of etcd's addresses once, for 2 s, as a node does. A node asks again a moment later, and a command did not. Its requests to nodes had one second.

**Fix.** While etcd is silent a command goes on asking for 15 s, and it waits as long for a node to take an order. A refused connection still fails at once, and a status still has a second.
In the same run the harness could not kill a node whose status had taken longer than that. It now finds such a node's process by itself.

**Test.** `tests/cluster/test_stalls.py`.

**Cost.** With an etcd that is silent for good, a command fails after 15 s, where it took 2 to 6.
