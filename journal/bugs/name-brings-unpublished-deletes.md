# A publication that took another's name sent that one's deletes

**Found by** a model that read the code.

**How it showed.** An insert-only publication was renamed to the name of one that had published everything. A stream of that name then
gave the waiting deletes, which would have purged an archive.

**Cause.** A change that the present publication did not have goes by the name that it was logged under.

**Fix.** It still does, but a kind of change that the present one does not publish stops the stream with 42704. The consumer may have
followed the former publication, and need the delete, or only the present one, and must not get it. The publisher cannot tell.

Stopping at every match by name was set aside. It would stop each consumer that is behind while its publication is dropped and made again,
or swapped for a successor, though both would send the very same changes.

**Test.** `test_a_name_does_not_bring_its_former_owners_deletes` in `tests/e2e/test_publication_names.py`.

**Cost.** A table that only the former publication had is still sent, as PostgreSQL sends it. It may have left with changes waiting.
