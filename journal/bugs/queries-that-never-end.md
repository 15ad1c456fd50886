# Two ordinary queries never ended

**Found by** an independent tester (a model).

**How it showed.** Planning a chain of CTEs that join and sort took twice as long for each step. An `EXISTS` or `IN`
outside a plain `WHERE` took hours once its values outgrew memory.

**Cause.** A join planned an input again for a wanted order, at every level, outside the count of such trials. A hash
set that was refused memory gave way to a search of all the rows for each outer row.

**Fix.** Every second plan of an input goes through one function, which bounds their nesting and their total. A set that
outgrows memory is sorted into a file, and a lookup reads one block of it. Going back to the index was rejected, since
it serves only some subqueries.

**Test.** `tests/e2e/test_long_statements.py`.

**Cost.** A statement of thousands of operators may sort where an index could have given the order. A row of several
columns with a NULL that finds no match still searches the rows.
