# A foreign key's action ran with the rights of whoever changed the parent

**Found by** an independent tester (a model).

**How it showed.** A child's owner gave it `DEFAULT setval(...)` and `ON DELETE SET DEFAULT`. When a superuser
deleted a parent, the default rewound a sequence that its author could not touch. The other way round, a
clerk's delete got 42501 for the child's own sequence.

**Cause.** The action evaluated the child's expressions in the session's context, with no change of role.

**Fix.** `Session::AsOwner` covers each change that an action makes, so defaults, checks, generated columns
and index expressions all run as the child's owner. `Identity` is the one place that answers who the current
role is. Meanwhile `role` and `session_authorization` cannot be set.

**Test.** `tests/sql/cases/roles/key_actions.case`.

**Cost.** None that matters. Not measured.
