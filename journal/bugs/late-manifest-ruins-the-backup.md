# A manifest that the store applied late ruined the backup that had replaced it

**Found by** an independent tester (a model).

**How it showed.** Two backups of an idle node succeeded, and neither could be restored.

**Cause.** Both had the same name. The first one's write had no condition, so when it took effect late it
brought back a manifest whose parts were gone.

**Fix.** A manifest is written only over the version that was seen just before, or over nothing. A backup that
finds itself pruned as it finishes now fails, where it could report success.

**Test.** `test_a_late_manifest_does_not_replace_a_newer_one`, in tests/e2e/test_unreliable_store.py.

**Cost.** A write that takes effect after its backup was pruned still leaves an old manifest with no parts.
`verify` [passes over it](late-manifest-of-a-pruned-backup.md), and the next prune removes it.
