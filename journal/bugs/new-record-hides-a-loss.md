# A new record hid a loss

**Found by** an independent tester (a model).

**How it showed.** etcd and two machines were lost, and one came back from an image. The cluster opened, gave 20 invoice
numbers again, and said that their position was there.

**Cause.** A remade record's note shows up only an empty disk, so the election took its log for whole.

**Fix.** Until a primary has opened with such a record, an election counts as vouched for unless a majority is trusted
or has receipts. Each record now carries the mark on, so that a failed candidacy does not lose it. A better note could
not help, since the image and the voter that was behind end at the same position.

**Test.** `test_a_new_record_marks_a_loss_that_the_voters_cannot_rule_out` in `tests/cluster/test_recover_hears_all.py`.

**Cost.** If etcd is lost while the voters are down, sequences skip and slots wait for their consumers, though nothing
may have been lost.
