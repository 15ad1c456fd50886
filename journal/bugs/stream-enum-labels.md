# The stream sent an enum's old label, or one that it could not decode

**Found by** an independent tester (a model).

**How it showed.** A REPEATABLE READ writer that was older than `RENAME VALUE` sent the old label after other
commits had sent the new one, and its subscriber was stuck. A writer that waited for a row could also log a
label newer than its catalog. Once the type was dropped, the slot could not be read past that commit.

**Cause.** The logged shape had the labels of the writer's catalog, and ALTER TYPE neither waited for writers
nor revised their tables.

**Fix.** Each value carries its own labels, taken from the newest catalog as the row is written. Renaming a
label, the type or its schema locks and revises the published tables that use it, so no writer is open across
that. Making ADD VALUE wait too was set aside, since it is the common migration and needs no lock this way.

**Test.** `tests/sql/ddl/publication_test.cpp`, `AnOlderWriterSendsAnEnumsNewestLabels`,
`RenamingALabelWaitsForWritersThatHaveLoggedIt` and `ALabelThatIsNewerThanItsWriterOutlastsItsType`.

**Cost.** The change format is version 2, and version 1 is still read. A published enum value logs its label
and about four bytes more. Renames wait for writers. Speed was not measured.
