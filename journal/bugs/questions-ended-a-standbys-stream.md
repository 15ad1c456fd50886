# A question from a standby's node ended its stream of log

With an archive, the standby's root connected again every second. A node forgets the serials of names that its etcd does not list, and those of the other region never are.
So each later call looked like one from a newer process, whose predecessor's connections were then closed.

Those serials are now kept while the partner is the same. The history checker had passed, since nothing was lost. `test_questions_to_the_primary_do_not_end_the_stream` failed before.
