# A standby overwrote all its copies at once

After a cut that outlasted the log, every node of the standby began a copy over its own folder. Losing the other region in those hours would have left nothing to promote.
Within one cluster that was never a risk, since a copy's source is at home.

Now a node takes a copy from the other region only if it has no data, or a running voter has a further log. That order needs no lock, since logs that need a copy do not move.
`test_its_last_whole_node_takes_no_copy_from_the_other_region` has the case.
