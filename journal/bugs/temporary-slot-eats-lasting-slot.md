# A temporary slot confirmed a lasting one of the same name

**Found by** an independent tester (a model).

**How it showed.** A session on a replica read its temporary slot, and another consumer's lasting slot skipped three
commits.

**Cause.** Slots were kept by name, so replay put the lasting one in the temporary one's place.

**Fix.** The two kinds are kept apart, and only a temporary slot's maker means it where both exist.

**Test.** `test_a_temporary_slot_leaves_a_lasting_one_of_its_name_alone` in `tests/e2e/test_slots.py`.

**Cost.** None.
