# A slow parse could not be stopped

**Found by** an independent tester (a model).

**How it showed.** `SELECT 1 /*/*/*...` of 400 kB ran for minutes after its client had gone. It kept a deposed primary
from rejoining, and 64 of them took every thread for blocking calls.

**Cause.** PostgreSQL's scanner reads to the end of a run of operator characters for every token or comment that starts
in it. It is a library's code, with no place to interrupt it.

**Fix.** A linear pass first adds up that rereading, outside quotes, and refuses the text with 54000 if it comes to a
megabyte more than the text itself.

**Test.** `test_a_text_that_would_be_slow_to_scan_is_refused` in `tests/e2e/test_long_statements.py`.

**Cost.** One more pass over any text of over 1 kB. About 1,400 operator characters in a row are refused. A parse still
cannot be cancelled, but takes time in step with its text.
