# The changelog's search for zero bytes failed on one

**Found by** an independent tester (a model).

**How it showed.** It gave an error that named no table.

**Cause.** `convert_to` refuses such a text. The query had never been tried on the damage that it was for.

**Fix.** It casts to `bytea`, with the backslashes taken out.

**Test.** `test_it_names_a_column_with_a_zero_byte` in `tests/formats/test_damage_query.py`.
