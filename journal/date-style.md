# DateStyle

**Problem.** `SET DateStyle = 'ISO, DMY'` got 0A000. psql goes on after an error, so a bank statement whose days were all 12 or less
loaded with days as months.

Honouring only the order would have left the same trap behind `SQL, DMY` and `German`, so the output forms came too.

Three things outlive a session's setting:

| | Hazard | Rule |
|---|---|---|
| Shared plans | One session's `'01/04/2026'` serves another | A date literal that does not start with a four-digit year keeps its plan out of the shared cache, as one with a zone already did |
| New definitions | A default means another day to each writer | The same literals are stored in ISO form |
| Definitions of earlier releases | They hold such literals as written, and were read month first | The parser marks every literal of the catalog's text, and those are always read month first |

For the last, the first idea was to reset the order while stored text is bound. That misses a default, whose literal gets its type
after that scope has ended, and `LIKE` and `ALTER TYPE`, which mix stored text with the user's. A mark on the literal covers all.
