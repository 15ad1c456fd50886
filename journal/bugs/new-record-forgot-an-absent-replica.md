# A new record forgot a replica that was down

**Found by** a model, while fixing [the same for page servers](new-record-forgets-an-absent-server.md).

**How it showed.** etcd and two voters' disks were lost, and the only replica with the last commits was restarting.
`baton recover` neither named it nor waited for it, and gave the commits up.

**Cause.** Only etcd had the list of members.

**Fix.** Each voter keeps it in `membership`, and enrols those that are missing when it finds etcd empty or behind.
Putting the entries back as they were would have been wrong: a process inherits its receipt on the word of its entry,
which must then be etcd's own. So they name no process.

**Test.** `test_a_new_record_remembers_a_replica_that_is_down` in `tests/cluster/test_recover_hears_all.py`.

**Cost.** A voter with an old disk can bring a forgotten member back, which must then be forgotten again. If all three
voters' disks are lost too, nobody remembers.
