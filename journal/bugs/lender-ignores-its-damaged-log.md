# A node that was asked for a damaged record did not notice its own damage

**Found by** `test_a_record_that_no_node_can_mend_makes_the_replica_copy_pages`, which failed in one of three
runs of the suite.

**How it showed**: Two voters had the same record damaged. The primary asked the other for it, got nothing,
and was replaced with a copy. The other kept its bad disk, unless it happened to win the next election and
read the record again.

**Cause**: `Log::lend` stopped at the damage and gave an empty answer, exactly as for log that it does not
have.

**Fix**: It now notes that for its caller, and the node marks its folder as damaged like any other that meets a bad
record. It still asks nobody in turn. The other readers of the log already went through `Log::mend`, which
reports.

**Test**: `TwoCopies.ALenderThatHasTheSameDamageLearnsOfIt`, and the test that found it.

**Cost**: None.
