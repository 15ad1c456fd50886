# A refresh stored part of an address

**Found by** an independent tester (a model).

**How it showed.** A materialized view read an integer through a function that returns `SETOF t`. Once that column was text, a refresh stored
1410469888 for 7.

**Cause.** The fields of a row type were no dependency, and a refresh did not compare its query's types with the view's.

**Fix.** The binder notes each field that a view or policy reads as a use of that column, so the change is refused. The upgrade notes them for older
views. A refresh refuses a query of other types, as one that is already damaged has.

**Test.** `tests/sql/cases/schema/what_texts_depend_on.case`, and two in `tests/formats/test_upgrade.py`.
