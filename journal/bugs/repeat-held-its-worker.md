# `repeat` built a large result without a pause

**Found by** `LargeArguments.NoFunctionHoldsItsWorker`.

**How it showed.** Under the thread sanitizer, one call with a result of 72 MB kept its worker for 1.07 s, against the
test's limit of 1 s. Other runs had passed.

**Cause.** It doubled its result in a loop with no yield point.

**Fix.** It adds 256 kB at a time, and yields and obeys a cancel in between. The finished result is still copied once in
one step.

**Test.** That test, unchanged. It failed only now and then without the fix.

**Cost.** None measured.
