# A slow log device kept the primary while its data was read

**Found by** an independent tester (a model).

**How it showed.** With `log_dir` and a report running, there was no handover, and payments fell to a tenth.

**Cause.** The trial for overload waited for the whole process's reads to fall, and those were of the other device.

**Fix.** If the log has a device of its own, the traffic is that device's, by the kernel's counts.

**Test.** `tests/cluster/traffic_meter_test.cpp`.
