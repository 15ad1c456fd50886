# Two texts were accepted that PostgreSQL refuses

**Found by** an independent tester (a model).

**How it showed.** `'{abcd}'::dv[]`, for a domain over `varchar(3)`, gave `{abc}`. `'J2125118.'` was read as a date.

**Cause.** The first was cut as in any explicit cast, but PostgreSQL reads each element as input of the domain. The second passed for an empty fraction,
which only seconds may have.

**Test.** `tests/sql/cases/types/domains.case` and `datetime_text.case`.
