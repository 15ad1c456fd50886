# A volatile function behind a stable one damaged an index

**Found by** an independent tester (a model).

**How it showed.** An upsert wrote from its outdated copy of a row that the function had changed, and DELETE then got
XX002.

**Cause.** Writers guarded against functions only if the statement named a volatile one.

**Fix.** In a statement that writes, any user's function counts, and so do an aggregate and a domain whose check calls
one. In a query, a stable function counts as volatile if its body can reach one that is.

**Test.** `tests/sql/cases/routines/row_by_row.case`.

**Cost.** A bulk write that calls a stable or immutable function goes row by row.
