# Regular expressions misread characters given by number

**Found by** a comparison with PostgreSQL, while checking a tester's report on title-case letters.

**How it showed.** `\u03c3`, `\U000003c3` and `\e` got 2201B, and `\x3c3` matched `<3`.

**Cause.** They went to RE2 as they were. It lacks the first three, and reads two digits after `\x`.

**Fix.** They are rewritten for it. The report itself is true: in PostgreSQL 15 `'ǅ' ~* 'ǅ'` is false, and so for three
more letters, because it tries only a letter's upper and lower case. Baton keeps true, since ignoring case should lose
no match, and `docs/types.md` lists the difference.

**Test.** `tests/sql/cases/types/regex_character_codes.case`.

**Cost.** None. The upgrade already rebuilds indexes that call these functions.
