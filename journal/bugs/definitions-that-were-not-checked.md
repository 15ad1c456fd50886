# A serializable writer missed changes to definitions

**Found by** an independent tester (a model).

**How it showed.** A value was cast to a domain that then gained a check, and both committed. So it was for a row type, for `CREATE TABLE (LIKE t)` and for `GRANT ... ON ALL TABLES`.

**Cause.** Domains and composite types are stored as tables, whose changes counted only after a function had run. Schema changes were taken to lock all that they read.

**Fix.** Any change to a type counts, as for an enum. The binder lists the types that a statement names, and a row type counts as a use of its table. The binder and `Edit` put every relation and function name that a schema change looks up in a `Lookups`, and those that it has not locked are compared at the commit. Statements that act on a whole list depend on all definitions.

**Test.** `test_each_kind_of_read_is_validated`.

**The first fix was too narrow.** It noted only the names that `Edit` resolved, on a path that `GRANT` does not take. A second tester then found `GRANT`, a `DO` block's declarations, `WITH NO DATA`, a function's checked body and a default's overloads.

**Wrong guess.** Recording in `Catalog` itself looked like the one place. But plans are shared between sessions, so their lookups happen once, and each `DROP` walks every table under locks that already protect it.
