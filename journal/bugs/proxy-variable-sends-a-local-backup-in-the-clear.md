# A proxy variable sent a backup for loopback to another machine

**Found by** an independent tester (a model).

**How it showed.** With `http_proxy` set, a dump and a backup with no key went to the proxy in plain http.

**Cause.** libcurl obeys the environment, and makes no exception for loopback.

**Fix.** An endpoint on loopback never has a proxy. Any other needs https or a key already.

**Test.** `test_no_proxy_gets_what_is_for_loopback`, in tests/e2e/test_unreliable_store.py.
