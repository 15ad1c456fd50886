# A page server with given-up commits made other nodes' reads fail

**Found by** an independent tester (a model).

**How it showed.** It returned after `baton recover`, and some reads waited 30 s and got 58030, though two sound servers
had every shard.

**Cause.** It was marked as stranded only if it lacked room, so it went on lending pages from positions that the
borrowers would never reach.

**Fix.** It is marked as soon as it learns of the loss. Before that it has not caught up, and such a lender is now asked
last, and as a hedge only once one that has caught up has had a second. The first try never hedged to it, which stalled
reads when no server had caught up and one was silent. An existing test of the fetcher caught that.

**Test.** `test_a_page_server_with_given_up_commits_lends_nothing` in `tests/cluster/test_recover_hears_all.py`.
