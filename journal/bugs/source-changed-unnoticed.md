# A subscriber went on after its source had changed in a way that no stream carries

**Found by** independent testers and a generator of histories (models).

**How it showed.** It said `following` with other rows than the publisher: after a table was put back in its publication, a partition was attached,
truncated or detached, a label or column took another's name, or PostgreSQL rewrote a column. A delete through a root with another replica identity took the wrong row.

**Cause.** It knew only each table's OID and its columns' names, and checked those only when a change to that table came.

**Fix.** [A fingerprint of each table's source](../source-fingerprints.md), and a stop that lasts until a new copy or a clean comparison.

**Test.** `tests/e2e/test_changed_sources.py`, and the generator in `tests/differential/following`.

**Cost.** A second connection to a PostgreSQL publisher for as long as it is followed, and needless stops there after `VACUUM FULL` or a publication that is made anew.
