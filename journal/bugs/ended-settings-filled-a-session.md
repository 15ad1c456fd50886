# Settings whose `SET LOCAL` had ended filled a session

**Found by** an independent tester (a model).

**How it showed.** A pooled session that gave a new name to `set_config` in each transaction got 54000 for any `SET` after 1,000 of them.

**Cause.** An earlier fix kept such a setting as an empty one, as PostgreSQL does, and those counted toward the limit.

**Fix.** At the limit, an empty setting of the application's makes way.

**Test.** `test_ended_settings_take_no_room` in `tests/e2e/test_what_sessions_keep.py`.
