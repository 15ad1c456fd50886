# JSON batches were refused in common forms, and so was half of a surrogate pair

**Found by** an independent tester (a model).

**How it showed.** 20 MB got 53200 on a node of 1 GB as `jsonb`, or with `json_typeof`. A dump of PostgreSQL with `"\ud83d"` in a `json` did not restore.

**Cause.** Both built a tree of the whole document. RapidJSON decodes escapes even when it only validates.

**Fix.** The kind is read from the first character, and an array becomes `jsonb` one element at a time. The validator is shown another escape in place of a surrogate. An array inside an object is still one tree, and a number such as `0e999` is still refused.

**Test.** `tests/e2e/test_json_batches.py` and `tests/sql/cases/types/json.case`.
