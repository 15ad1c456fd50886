# A replaced machine took its name back

**Found by** an independent tester (a model).

**How it showed.** The old process ended on finding a newer one in etcd. systemd started it again, it enrolled as the newest, and
its successor ended in turn, for ever.

**Cause.** Every start enrolled, and the folder kept no note of having lost the name.

**Fix.** A process that loses its name leaves a `replaced` file, and nothing starts on that folder until an operator removes it. A
machine that was off finds out at its start: the name's holder has a later serial, another folder and another address. Taking the
name back whenever the holder does not answer was set aside, since a routine restart would then put an old disk in a good one's place.

**Test.** `test_the_old_machine_leaves_the_name_to_its_successor`.

**Cost.** To go back to a replaced machine takes one step by hand.
