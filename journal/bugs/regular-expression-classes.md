# Regular expressions knew only the classes of ASCII

**Found by** an independent tester (a model).

**How it showed.** `'Müller' ~ '^\w+$'` was false and `\W` removed the `ü`, though `upper` and `ILIKE` follow Unicode.
`\s` also lacked the vertical tab.

**Cause.** RE2's classes and word boundaries are those of ASCII.

**Fix.** If the pattern names a class and the text is not plain ASCII, a small matcher of our own runs it, with the
classes of `C.UTF-8`. Spelling the classes out for RE2 was rejected: no pattern can say `\y`, and each use of `\w` would
take hundreds of ranges of its bounded program. The upgrade rebuilds the indexes that this changes.

**Test.** `match_classes` in `tests/differential/test_patterns.py`, and `tests/formats/test_upgrade.py`.

**Cost.** Such a search is slower than RE2's, though still linear. Not measured.
