# Answers that still differ from PostgreSQL's

A model ran the differences that this journal admits against PostgreSQL 15 again, and four remained. Two have since been fixed:
[a clash that did not wait](bugs/clash-does-not-wait-for-the-row.md), and [a cascade that passed a deleted child](bugs/cascade-passes-a-deleted-child.md).
`tests/known_issues/test_other_answers.py` shows the others.

| Difference | What a fix must mind |
|---|---|
| A failing subquery over a view with a join fails with no row | Running it first is what [keeps hidden rows hidden](bugs/hidden-rows-through-errors.md). Testing every such condition above the view would lose the index for `id = $1::int`. A fix needs both plans, and a step that takes the slow one when the part fails. That has not been tried |
| Malformed dates get another code of class 22 | Of 20,000 damaged texts, 124 got another code. Most had a word such as `p1m`, which PostgreSQL takes for a POSIX zone before it finds another fault. Baton now refuses such a zone last, and 30 differ. Those have a Julian day before a time, or a run of digits too long for an integer. Another 100 are read only by PostgreSQL, mostly by such a zone, and accepting them would hide typing errors |

These did not show.

| Suspicion | Tried |
|---|---|
| A `WITH` that deletes from a table whose key the statement updates | Seven statements by hand, all alike. The two random ones that first showed it were not found again |
| `~*` in escapes and ranges | 13 matches, all alike |
| `to_char`'s padding | 2,500 random patterns. Only the manual's ISO weeks and `J` of an interval differed |
| A stale index after replacing a function that only `EXECUTE` reaches | One such index, which gave the right row |
