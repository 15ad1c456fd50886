# Two dumps spoiled one folder

**Found by** an independent tester (a model).

**How it showed.** Two that started together wrote the same files, and one exited with 0.

**Cause.** The folder was looked at once, before the planning, and never claimed.

**Fix.** A dump makes a folder named `unfinished` inside it, which only one can, and goes on only if nothing
else is there. A machine that joins does the same.

**Test.** `test_of_two_dumps_that_start_together_one_gets_the_folder`, in tests/e2e/test_dump_fidelity.py.

**Cost.** None.
