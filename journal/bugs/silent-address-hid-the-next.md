# A host name's first address, if silent, hid its others

**Found by** an independent tester (a model), reading the code.

**How it showed.** It was not seen on a running cluster. A peer or a member of etcd whose name had two addresses, of which the first dropped packets, could never be reached.

**Cause.** The first attempt used the whole deadline.

**Fix.** The attempts take turns of 100 ms, and each stays open until the deadline, so a distant first address is no worse off than before.

**Test.** `Resolver.ASilentAddressDoesNotHideTheNext`.

**Cost.** None for a name with one address.
