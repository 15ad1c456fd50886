# FOR KEY SHARE gave the old row after a wait, or called a sound value damaged

**Found by** an independent tester (a model).

**How it showed.** It waited for a holder of FOR UPDATE, who closed the account, and then returned the account
as open. And when another table's row of the same query had changed, it could get XX001 for a large value that
had just been replaced.

**Cause.** It kept the version that it saw whenever the key columns were the same, where PostgreSQL counts any
update under FOR UPDATE as a change of key. The re-check then read that version's large values at the newest
view, from which a key-share lock does not keep them.

**Fix.** An update's stamp says whether its writer held the strongest lock, and FOR KEY SHARE checks the row
again if any version that it missed says so. Remembering only whether it had waited would miss a holder that
ended just before. Large values are read through a view that sees the very version in hand, in foreign keys
that only refuse too.

**Test.** `tests/sql/cases/write/key_share.case`.

**Cost.** An update by a transaction with explicit row locks looks in the lock table once more. FOR KEY SHARE
walks the versions that its view misses. Not measured.
