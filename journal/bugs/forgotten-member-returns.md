# A forgotten member was listed again after a loss of etcd

**Found by** an independent tester (a model). No release had this.

**How it showed.** A voter was down for `baton forget`, and started after etcd had lost its data. `recover` then waited for the
forgotten node, and log was kept for it.

**Cause.** Each voter puts its own list back, however old.

**Fix.** A voter also remembers whom it has seen go, with the serial of that node's last process, and strikes such an entry off
again. An entry from after a later start of that node stays, since the voter that saw it go may be the one that is out of date.

Letting only the newest list count would need the voters to find each other first, which they do through etcd.

**Test.** `tests/cluster/test_forgotten_members.py`.

**Cost.** The entry is there until a voter that saw the `forget` next asks etcd.
