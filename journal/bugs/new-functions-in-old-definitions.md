# A definition could call a function that the last release lacks

At cluster version 5, `CREATE VIEW v AS SELECT baton_snapshot_at(now())` worked, and the view was broken after going back to 0.5.0.
Only the new system view had been guarded, and not the seven new functions.

The binder now gets the cluster version for any text that is being defined, and refuses those functions there. That covers views, defaults, checks, indexes and policies.
`test_they_and_their_roles_wait_for_cluster_version_6` failed before.
