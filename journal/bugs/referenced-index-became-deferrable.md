# An index that a foreign key used could be made deferrable

**Found by** an independent tester (a model).

**How it showed.** After `ADD UNIQUE USING INDEX ... DEFERRABLE`, a child got 23503 though its parent existed.

**Cause.** A foreign key looks for the one entry of a key, and a deferrable key sets duplicates aside. Adding such a foreign
key is refused, but the same state could be reached from the index's side.

**Fix.** That statement gets 55000 too. PostgreSQL 15 allows it, though it refuses to create such a foreign key, as a restore must.
For a table that is in that state already, the foreign key also looks among the entries aside, and a superuser's restore may make it again.

**Test.** `test_an_index_that_is_referred_to_cannot_become_deferrable` in `tests/e2e/test_key_changes.py`, and `tests/formats/test_old_definitions.py`.

**Cost.** One more difference from PostgreSQL.
