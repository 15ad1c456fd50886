# An index on a float's text made a row undeletable

**Found by** an independent tester (a model).

**How it showed.** A session with `extra_float_digits = 0` inserted a row under an index on `(f::text)`. Any
other session's delete got XX002.

**Cause.** Index expressions ran with the session's settings, and a delete computes the entry's key again.

**Fix.** Index expressions and predicates always print floats in full. An index that such a session has
written to has to be built again, and `baton check` finds it.

**Test.** `tests/sql/cases/schema/float_text_index.case`.

**Cost.** A session with fewer digits that searches such an index finds rows by their full text.
