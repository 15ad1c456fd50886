# The region's lease did not stop fresh reads

With the regions cut apart and the standby promoted, the old primary refused its own clients. But its replicas went on answering with `baton.fresh_reads` on, from the past.

The lease gated snapshots and acknowledgements. A fresh read's question, and a kept snapshot's name, need neither: they rest on a voter's confirmation, and the old region's voters still gave that.
Now no confirmation counts once the lease has run out, which covers all who ask for one. The simulation has no confirmations, so it could not see this. `test_with_a_lease_a_region_that_is_cut_off_stops` does.
