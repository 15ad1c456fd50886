# What a transaction that is ahead may show

A serializable writer that waits for a hot row takes its newer version, and is then *ahead* of its snapshot. That is what keeps hot rows free of 40001.
Usually the snapshot moves before the next statement. It cannot under a cursor, or past another's schema change. Testers found
[three wrong answers](bugs/ahead-of-the-snapshot.md) in that gap.

| Option | For | Against |
|---|---|---|
| Refuse the newer row unless the snapshot can follow | One test, in one place | Any schema change, even an unrelated one, would fail every transaction that then waits for a hot row. An export in the same statement would still need its own check |
| Move the snapshot past schema changes that it has not met | The reader would see both halves of the commit | Functions, cursors and temporary tables hold shapes of the snapshot's catalog. Each would need to follow |
| **Check rows and definitions before anything leaves** | Fails only what could be wrong | Rests on knowing which definitions were read |

The third was chosen, without timing, since nothing changes for a transaction that is not ahead. The commit already rests on the same record of definitions, so
[its gaps](bugs/definitions-that-were-not-checked.md) had to be closed anyway.

The check stands in the two places that everything passes: `HeldReplies::client()` for replies, and `Session::judge()` for errors. Before, each caller had to remember it, and notices,
`COPY` and errors from Parse had not.

An error is judged more coarsely than a row. A name that was not found is in no plan, so any schema change since the snapshot turns the error into 40001.
Counting all reads under locks for errors was considered too. The locked row is always among those and has always changed, so every error would have become 40001.
