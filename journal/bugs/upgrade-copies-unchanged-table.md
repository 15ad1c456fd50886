# The upgrade copied a table in which no value changed

**Found by** an independent tester (a model).

**How it showed.** An independent tester (a model) upgraded a folder on a half-full disk. The copy filled the disk, and
every login was refused.

**Cause.** A table was copied whenever one of its generated columns used a corrected function.

**Fix.** The upgrade reads the rows first, and copies the table only if a value differs. Where one does, the copy still
needs its room; the README lists that.

**Test.** `test_a_table_whose_values_stay_is_not_copied` in `tests/formats/test_upgrade.py`. Without the fix the upgrade
logged 3.2 MB for a table of 3.1 MB.

**Cost.** One more scan of such a table, which ends at the first value that differs. Not measured.
