# An open transaction's row got another label

**Found by** an independent tester (a model).

**How it showed.** A transaction on PostgreSQL wrote a label, and stayed open while that was renamed and another took the name. The subscriber gave its row the new label.

**Cause.** What a rename made unsure was forgotten at the window's end, but an open transaction commits after that.

**Fix.** The fingerprint keeps each text that a label has lost, with the publisher's last transaction ID of that time. Once another label
has the text, a row with it from such a transaction puts the table in doubt. Keeping the window open instead would have shown `checking` for as long as any transaction lasts.

**Test.** `tests/e2e/test_changed_sources.py`, `test_an_open_transaction_gets_no_other_label`.

**Cost.** One comparison of text for each row and reused name, for the next 2^30 transaction IDs. A transaction that stays open for longer is not caught.
