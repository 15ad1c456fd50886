# A node did not start while its log's device was full

**Found by** an independent tester (a model).

**How it showed.** It waited for room for `log/control.new`, and nobody could log in. Two testers found it.

**Cause.** The reserve was in the data folder alone. Any file's growth was also compared with the fuller device, so a checkpoint waited on a device with room.

**Fix.** Each device has a reserve, and a write is judged by its own device, and draws on that one's.

**Test.** `test_a_node_starts_while_it_is_full`.

**Cost.** 2 MiB on the log's device.
