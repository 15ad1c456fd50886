# Old addresses in the settings hid a forced promotion

West was made as east's standby, and was promoted. East came back as the standby, with its etcd at a new address, and west's record noted that.
When east was then forced, both regions took writes, though nothing was cut off.

`standby_of.etcd` always went before the record, so west read an etcd that was gone. The record cannot always go first either, since only the settings tell a standby that its source's etcd has moved.

Now, if the two differ, both are read, and the settings count only if they lead to the later record. A node chooses again after each failed read.
A region in charge also does so before each read at addresses that are not the recorded ones, so an old etcd that still runs cannot hold it. That last case has no test.
`tests/cluster/test_moved_partner.py` moves the etcd of a standby, and of a region in charge.
