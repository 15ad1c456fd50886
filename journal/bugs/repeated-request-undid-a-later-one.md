# A request that was sent twice undid a later one

**Found by** an independent tester (a model) for the backup lock. The others came from reading every write to the store and to etcd.

**How it showed.** The connection broke before the answer to the lock's DELETE. It was sent again, and a store that ignores
a DELETE's `If-Match` lost the next holder's lock. The same could happen to:

| Request | What its repeat undid |
|---|---|
| The removal of a dump's `unfinished` mark | The next dump's claim on that folder |
| The note of the saved position in etcd | A later note, until the primary wrote the next |
| The password in etcd | A newer password, until a node that had it looked again |
| The withdrawal of an objection to founding a cluster | Another node's objection |

**Cause.** libcurl sends a request again by itself when a connection that it has used before dies unanswered, so `may_repeat = false` stopped
only our own loop. The dump's mark went by an ordinary bulk delete. The three writes to etcd depended on no key that they changed,
and the client sends a request again when its answer is late.

**Fix.** A request that must not be repeated gets a new connection. A dump reads its mark before each try at removing it. Every write to etcd
depends on the revision of a key that it changes: `EtcdRegistry::transact` adds that where its caller has not.

The store's other writes are safe to repeat. They are conditional, or store the same bytes under the same name, or remove names that are never used again.
A late `log/head` is put right by the pieces after it. A DELETE that is itself delayed for 30 s can still take a lock, but the holder confirms
the lock before it writes a manifest or removes parts, and then fails.

**Test.** `test_the_locks_delete_is_sent_once` and `test_a_dump_never_removes_the_next_ones_mark` in `tests/e2e/test_unreliable_store.py`, and
`tests/cluster/test_repeated_requests.py`, which sends etcd every write again. The older test of the lock passed only because SeaweedFS honours the condition.

**Cost.** One more connection for each lock, and one more read for each dump.
