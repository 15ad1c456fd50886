# A REVOKE missed functions, schemas and columns that were made anew

**Found by** an independent tester (a model), who tried to break the first fix.

**How it showed.** A kept snapshot still gave rows through each, through a remade table under a view, and through a policy's function under `baton_rows_at`.

**Cause.** Only the tables that a statement names were compared with their successors, and by two callers.

**Fix.** `Identity::require` does it for every kind of object, whenever the session has gone back.

**Test.** `session/rights_in_the_past.case`.
