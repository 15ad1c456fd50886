# Some statements ignored cancel and held up their worker

**Found by** an independent tester (a model).

**How it showed.** `array <@ large_array` over a table, `jsonb - text[]`, a regular expression with a repeated group or
large counts, and a table with thousands of unnamed checks each ran for up to minutes past `statement_timeout`. Other
sessions on the worker waited as long.

**Cause.** A function ran a whole batch of rows with no yield point, however large its arguments. Some loops had none
inside, and RE2 cannot have any.

**Fix.** The executor now cuts a batch by the bytes of its arguments, for every function and for `ANY`, and yields
between the parts. The loops over characters and elements pace themselves, `jsonb - text[]` uses a hash set, and a
search that could keep RE2 for more than some tenths of a second goes to a matcher that yields.

**Test.** `tests/types/large_arguments_test.cpp` calls every built-in function with large arguments beside a second
task. `tests/e2e/test_long_statements.py` has the statements.

**Cost.** One more pass over the lengths of a batch's texts. A search of megabytes of text is slower than it was with
RE2. Not measured.
