# A row variable could not be read after an undone change

**Found by** an independent tester (a model).

**How it showed.** A handler undid `DROP COLUMN`, and the next use of a variable of that table got 40001.

**Cause.** The variable had followed the drop, and lost that field.

**Fix.** A variable keeps the value that it was set to, and each carrying over starts from that. This also undoes a
conversion's rounding. The first fix kept a list of earlier values, which did no more.

**Test.** `tests/sql/cases/values/rules_of_records.case`.

**Left.** One that was set between the drop and the handler has no value to go back to, and still gets 40001.
