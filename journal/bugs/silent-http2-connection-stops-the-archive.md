# One silent connection stopped the archive over HTTP/2

**Found by** an independent tester (a model), with SeaweedFS's own https port behind a proxy.

**Showed** as no archiving and no backup for the 320 s that were watched, though new connections worked. The alarm was on.

**Cause.** When a silent transfer is given up, libcurl closes an HTTP/1.1 connection, but only resets the stream of an HTTP/2 one. Every retry used it again.

**Fix.** The client asks for HTTP/1.1. It never sent two requests at once on a connection.

**Test.** `tests/e2e/test_silent_store_connection.py`.
