# A dump misread PostgreSQL 18's columns

**Found by** an independent tester (a model).

**How it showed.** A partition's identity became `AS IDENTITY ()`, and `NOT NULL ... NOT VALID` became `NOT NULL`.

**Cause.** The dump trusted `attidentity` and `attnotnull`.

**Fix.** A column is an identity only if it has the sequence. The other becomes a check that is `NOT VALID`.

**Test.** `tests/differential/test_moving_awkward_schemas.py`, where `PG18_BIN` names that release.
