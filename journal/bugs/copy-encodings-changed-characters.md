# COPY in some encodings changed characters

**Found by** an independent tester (a model).

**How it showed.** In Shift JIS a yen sign came out as a bare backslash, and loaded as something else. Loads
in WIN1255 and WIN1258 joined letters and accents, unless a message happened to end between them. EUC_JP had
other characters than PostgreSQL's for a few codes.

**Cause.** Lines were converted after they were escaped, and iconv maps some characters to ASCII or to
nothing, and composes others.

**Fix.** Each character is tried before escaping. Shift JIS gets the ASCII byte, escaped, as in PostgreSQL,
and anything else that would not survive gets 22P05. The two composing charsets are read a byte at a time, and
EUC_JP is iconv's EUC-JP-MS.

**Test.** `test_a_value_survives` and `test_a_character_that_would_not_survive_is_refused`, in
tests/e2e/test_copy_round_trips.py.

**Cost.** COPY with ENCODING is slower for text beyond ASCII. Not measured.
