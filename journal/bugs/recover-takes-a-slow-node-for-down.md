# `recover` took a slow node for down

**Found by** an independent tester (a model).

**How it showed.** The only node with the last payments was 1.2 s away. The cluster opened without them, and the node
was named only afterwards.

**Cause.** Each node had 2 s for several round trips, and a timeout counted as a closed port does.

**Fix.** `server/hearing.h` waits 20 s for a silent member, and names those that are down before anything is vouched
for. A node that has once answered is heard out, or the command refuses. Refusing for any node whose port takes
connections was rejected, since a frozen process would then keep the cluster shut.

**Test.** `test_a_slow_node_is_heard_out` in `tests/cluster/test_recover_hears_all.py`.

**Cost.** A dead machine delays `recover` by 20 s.
