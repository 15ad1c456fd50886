# Answers that still differ from PostgreSQL's

A model ran the differences that this journal admits against PostgreSQL 15 again. These remain, and `tests/known_issues/test_other_answers.py` shows each. No fix has been tried.

| Difference | What a fix must mind |
|---|---|
| An insert that clashes does not wait for an update of the row's other columns | The index's entry has no writer then, so each clash would have to read the row |
| A cascade passes a child that is deleted while it waits | [Every key holds](schedules.md), so the error would only add retries |
| A failing subquery over a view with a join fails with no row | Running it first is what [keeps hidden rows hidden](bugs/hidden-rows-through-errors.md) |
| Malformed dates get another code of class 22 | Of 2,000 damaged texts, 31 differed. Those that only PostgreSQL reads have a label or a fraction, which the manual says are refused |

These did not show.

| Suspicion | Tried |
|---|---|
| A `WITH` that deletes from a table whose key the statement updates | Seven statements by hand, all alike. The two random ones that first showed it were not found again |
| `~*` in escapes and ranges | 13 matches, all alike |
| `to_char`'s padding | 2,500 random patterns. Only the manual's ISO weeks and `J` of an interval differed |
| A stale index after replacing a function that only `EXECUTE` reaches | One such index, which gave the right row |
