# An older writer's rows went to the table that used to have the name

**Found by** an independent tester (a model).

**How it showed.** After two schemas swapped names, a REPEATABLE READ insert into `live.payment` landed in the
retired table, and was streamed under the old name. A new table earlier in the search path did the same.

**Cause.** The writer compared its schema's OID with the newest, and not its name. Nothing asked what the name
means now.

**Fix.** A renamed schema gives 40001, as a renamed table does. So does a write to any table or sequence whose
name now finds another, and creating something in a schema that the snapshot knows by another name.
`src/catalog/README.md` lists which catalog gives what.

**Test.** `tests/sql/cases/schema/older_transactions.case`.

**Cost.** Those writers must retry. One whose table is hidden on the search path gets 40001 even if it named
the schema.
