"""The checker passes a faultless history, and fails it for each way of doctoring it."""

import pytest
from audit import checker, model, records
from audit.records import Delivery, Fault, Final, History, Incident, Journal, Operation, Turn, View

# Transaction and lanes, in commit order. Number n runs from time 10n to 10n + 1, at position 100n.
COMMITS = [(1, [1, 2]), (2, [3]), (3, [4]), (4, [model.SHAPE_LANE]), (5, [1, 3])]
ALL = [txn for txn, _ in COMMITS]


def entries_of(txns):
    counts, entries = [0] * model.LANES, []
    for txn, lanes in COMMITS:
        for lane in lanes if txn in txns else []:
            counts[lane] += 1
            entries.append([lane, counts[lane], txn, txn * 100 + lane])
    return sorted(entries)


def view_of(txns, end, without_lane=None):
    counts, writers, queue = [0] * model.LANES, [0] * model.LANES, []
    for lane, count, txn, _ in entries_of(txns):
        if lane != without_lane:
            counts[lane], writers[lane] = count, txn
            queue += [model.queue_item(lane, count, slot, txn) for slot in range(model.SLOTS)]
    shape = model.shape(counts[model.SHAPE_LANE], writers[model.SHAPE_LANE])
    scans = dict.fromkeys(["forward", "backward", "index"], model.digest(queue))
    return View(end, counts, writers, shape, scans)


def read(txns, at, node=1, form="report", kind="read", **fields):
    """Node 0 is the primary."""
    return Operation(kind, form, node, node == 0, at, at + 2, "ok",
                     views=[view_of(txns, at + 0.5), view_of(txns, at + 1.5)], **fields)


def write(txn, lanes, outcome="ok", **fields):
    return Operation("write", "in_one_message", 0, True, 10 * txn, 10 * txn + 1, outcome, txn=txn,
                     lanes=lanes, **fields)


def delivery(txn, without=0):
    """`without` leaves out that many of its changes."""
    writers = {(lane, count): writer for lane, count, writer, _ in entries_of(ALL)}
    rows = [row for lane, count, writer, serial in entries_of(ALL) if writer == txn
            for row in model.changes(lane, count, txn, writers.get((lane, count - 1), 0), serial)]
    return Delivery(100 * txn, txn, model.digest(sorted(rows[without:])),
                    model.shape(1, txn) if txn == 4 else "")


def visit(at, position, txns, form="follow"):
    return Operation("stream", form, 1, False, at, at + 1, "ok", subscription="s",
                     position=position, deliveries=[delivery(txn) for txn in txns])


class Story:
    """A faultless history, with names for the parts that get doctored."""

    def __init__(self):
        self.writes = {txn: write(txn, lanes, commit_lsn=100 * txn,
                                  serials=[txn * 100 + lane for lane in lanes])
                       for txn, lanes in COMMITS}
        self.writes[5].saw = [[1, 1, 1], [3, 1, 2]]
        self.refused = write(6, [2], "failed", sqlstate="40001", serials=[602], saw=[[2, 1, 1]])
        self.lost = write(7, [2], "unknown")
        self.report = read([1, 2], 45)
        self.export = read([1, 2, 3], 32, node=0, form="export", token="t")
        self.imported = read([1, 2, 3], 60, form="import", kind="import", token="t")
        self.waiter = read([1, 2, 3, 4], 55, form="wait_then_glance", waited_for=499)
        self.writes[4].wrote_shaped_rows = True
        for view in self.report.views:
            view.totals = {"entries": [3, 3]}
        self.subscribed = read([1], 12, form="first_snapshot", kind="import", subscription="s")
        self.visits = [visit(60, 100, [2, 3]), visit(62, 0, [3, 4]), visit(64, 400, [5]),
                       visit(66, 500, [], form="drain")]
        self.inspected = Operation("read", "inspect", 1, False, 5, 6, "ok", rules={"unique": 0})
        self.let_in = Operation("read", "peek", 1, False, 5, 6, "ok", access=[1, 1])
        self.kept_out = Operation("read", "peek", 1, False, 7, 8, sqlstate="42501", access=[2, 2])
        self.purse = [Operation("purse", form, 0, True, start, 9, "ok", locked_at=at, withdrawn=n)
                      for form, start, at, n in [("withdraw", 1, 2, 0), ("withdraw", 1, 4, 1),
                                                 ("check_later", 5, 6, 2)]]
        self.writes[5].xid, self.lost.xid = 55, 57
        self.asked = {txn: Operation("outcome", "ask_status", 0, True, 80, 81, "ok", txn=txn,
                                     status=status)
                      for txn, status in [(5, "committed"), (6, "aborted")]}
        self.backup = Operation("copy", "backup", -1, True, 32, 45, "ok",
                                views=[view_of([1, 2, 3], 45)])
        self.listener = read(ALL, 55, 2, "listen", listened_from=[0] * model.LANES, heard=[1, 5])
        self.writes[1].form = self.writes[5].form = "by_function"
        self.kept = [read(ALL[:n], at, 3, "keep_snapshot", "name", name="n", lifetime=30)
                     for n, at in [(1, 12), (2, 25)]]
        self.dropped = Operation("name", "drop_snapshot", 0, True, 22, 23, "ok", name="n")
        self.by_name = read([1, 2], 40, 1, "import_by_name", "import", name="n")
        self.rewound = read([1, 2], 35, 1, "rewind", "import", moment=25)
        self.history = History(
            [*self.writes.values(), self.refused, self.lost, self.report, self.export,
             self.imported, self.waiter, self.subscribed, *self.visits, self.inspected, self.let_in,
             self.kept_out, *self.purse, *self.asked.values(), self.backup, self.listener,
             *self.kept, self.dropped, self.by_name, self.rewound],
            [Final(node, entries_of(ALL), view_of(ALL, 100), 7, [9] * 4) for node in (0, 1)])
        self.add = self.history.operations.append
        self.replica = self.history.finals[1]

    def make_concurrent(self, *txns):
        for txn in txns:
            self.writes[txn].start, self.writes[txn].end, self.writes[txn].commit_lsn = 20, 31, 0


DOCTORS = []


def breaks(*promises):
    """The doctoring must break exactly these."""
    def register(doctor):
        DOCTORS.append(pytest.param(doctor, set(promises), id=doctor.__name__))
    return register


@breaks("acknowledged_commits_survive")
def lose_a_commit(story):
    story.lost.outcome = "ok"


@breaks("acknowledged_commits_survive", "nodes_end_equal")
def lose_a_commit_on_one_node(story):
    story.history.finals[1] = Final(1, entries_of(ALL[:4]), view_of(ALL[:4], 100), 5, [9] * 4)


def pay(story, *paid, kept=(9,)):
    for each in paid:
        story.add(Operation("payment", "pay_in_one_piece", 0, True, 1, 2, "ok", key=9, paid=each))
    for final in story.history.finals:
        final.paid_keys = list(kept)


@breaks("each_key_is_paid_once")
def tell_two_clients_that_they_paid(story):
    pay(story, True, True)


@breaks("each_key_is_paid_once")
def lose_a_payment_that_a_retry_found(story):
    pay(story, False, kept=())


@breaks("each_key_is_paid_once")
def keep_a_payment_and_its_retry(story):
    pay(story, True, False, kept=(9, 9))


@breaks("failed_commits_never_appear")
def keep_a_refused_commit(story):
    story.writes[5].outcome = "failed"


@breaks("failed_commits_never_appear")
def keep_a_write_from_nowhere(story):
    story.history.operations.remove(story.writes[3])


@breaks("nothing_seen_vanishes")
def show_a_commit_that_is_then_lost(story):
    for view in story.waiter.views:
        view.counts[2], view.writers[2] = 2, story.lost.txn


@breaks("nothing_seen_vanishes")
def return_an_unsaved_row_to_a_failed_writer(story):
    story.refused.saw = [[2, 1, story.lost.txn]]


@breaks("sequences_never_repeat")
def repeat_a_value_that_a_failed_writer_saw(story):
    story.lost.serials = [602]


@breaks("sequences_never_repeat")
def repeat_a_value_in_a_commit_that_was_never_answered(story):
    story.writes[5].outcome, story.writes[5].serials = "unknown", []
    story.refused.serials = [501]


@breaks("transactions_are_atomic")
def show_half_a_transaction(story):
    story.writes[1].commit_lsn = 0
    story.add(Operation("read", "glance", 2, False, 5, views=[view_of([1], 11, without_lane=2)]))


@breaks("transactions_are_atomic")
def keep_half_a_transaction(story):
    story.writes[3].lanes = [4, 5]


@breaks("transactions_are_atomic")
def unbalance_pgbench(story):
    story.replica.books[0] += 1


@breaks("reads_are_prefixes_of_one_order")
def fork(story):
    story.make_concurrent(2, 3)
    story.add(read([1, 3], 45, node=2))


@breaks("reads_are_prefixes_of_one_order")
def reorder_commits_that_did_not_overlap(story):
    story.report.views = [view_of([1, 3], 46)]
    story.writes[2].commit_lsn = 0


@breaks("reads_are_prefixes_of_one_order", "streams_are_in_commit_order")
def reorder_commits_against_their_positions(story):
    story.writes[2].commit_lsn = 350


@breaks("the_primary_is_never_stale")
def answer_from_a_deposed_primary(story):
    story.add(read([1, 2, 3], 42, node=0))


@breaks("fresh_reads_are_never_stale")
def read_fresh_from_a_replica_that_is_behind(story):
    stale = read([1, 2, 3], 42, node=7)
    stale.form = "fresh_glance"
    story.add(stale)


@breaks("the_primary_is_never_stale")
def trail_a_replica(story):
    story.writes[5].end = 90
    story.add(read(ALL, 60, node=2))
    story.add(read(ALL[:4], 70, node=0))


@breaks("a_node_never_goes_back")
def answer_from_an_old_disk(story):
    story.add(read([1], 70))


@breaks("no_update_is_lost")
def make_one_count_twice(story):
    story.lost.lanes, story.lost.start = [4], 0
    for final in story.history.finals:
        final.entries.append([4, 1, story.lost.txn, 704])
        final.entries_by_index += 1


@breaks("repeatable_read_is_stable")
def move_a_snapshot(story):
    story.report.views[1] = view_of([1, 2, 3], 46.5)


@breaks("imports_are_exact")
def import_a_later_snapshot(story):
    story.imported.views = [view_of(ALL[:4], 61)]


@breaks("names_show_what_was_kept")
def take_a_reused_name_for_the_old_snapshot(story):
    story.by_name.views = [view_of([1], 41)]


@breaks("names_show_what_was_kept")
def import_an_expired_snapshot(story):
    story.kept[1].lifetime = 5


@breaks("names_show_what_was_kept")
def keep_a_snapshot_that_was_refused(story):
    story.kept[1].outcome, story.kept[1].sqlstate = "failed", "08006"


@breaks("kept_snapshots_last")
def forget_a_kept_snapshot(story):
    story.add(Operation("import", "import_by_name", 1, False, 30, 31, sqlstate="22023", name="n"))


@breaks("kept_snapshots_last")
def doubt_a_name_with_no_recovery(story):
    story.add(Operation("import", "import_by_name", 1, False, 30, 31, sqlstate="55000", name="n",
                        message='the name of snapshot "n" is in doubt'))


@breaks("past_moments_are_exact")
def rewind_too_far(story):
    story.rewound.moment = 32


@breaks("past_moments_are_exact")
def rewind_too_little(story):
    story.rewound.moment = 19


@breaks("the_history_has_no_gap")
def refuse_a_recent_moment(story):
    story.add(Operation("import", "rewind", 1, False, 30, 31, sqlstate="55000", moment=25,
                        message="there is no snapshot for that time"))


@breaks("held_snapshots_can_be_imported")
def refuse_a_held_snapshot(story):
    story.add(Operation("import", "import", 1, False, 32.6, 33, sqlstate="42704", token="t"))


@breaks("connected_readers_are_never_cancelled")
def cancel_a_report(story):
    story.report.sqlstate = "40001"
    story.history.faults += [Fault("kill_primary", 0, 100), Fault("lapse_lease", 0, 40, True)]


@breaks()
def cancel_a_report_whose_lease_lapsed(story):
    story.report.sqlstate = "40001"
    story.history.faults.append(Fault("lapse_lease", 0, 46, may_end_snapshots=True))


@breaks("errors_are_the_documented_ones")
def fail_a_report_obscurely(story):
    story.report.sqlstate = "XX000"


@breaks("waits_never_yield_staler_data")
def end_a_wait_early(story):
    story.waiter.waited_for = 500


@breaks("scans_are_right_both_ways")
def skip_rows_going_backward(story):
    story.report.views[1].scans["backward"] = view_of([1], 0).scans["backward"]


@breaks("scans_are_right_both_ways", "indexes_agree_with_tables")
def clean_up_under_an_import(story):
    story.imported.views[1].scans = view_of([1, 2], 0).scans


@breaks("indexes_agree_with_tables")
def drop_an_index_entry(story):
    story.replica.entries_by_index -= 1


@breaks("snapshots_see_their_own_shape")
def keep_a_stale_shape(story):
    for view in story.waiter.views:
        view.shape = story.report.views[0].shape


@breaks("errors_are_the_documented_ones")
def lack_a_page_after_the_servers_are_back(story):
    story.report.sqlstate = "58030"
    story.history.faults.append(Fault("lose_every_page_server", 0, 40, may_cause=["58030"]))


@breaks()
def lack_a_page_while_the_servers_are_away(story):
    story.report.sqlstate = "58030"
    story.history.faults.append(Fault("lose_every_page_server", 0, 46, may_cause=["58030"]))


@breaks("errors_are_the_documented_ones")
def lose_a_slot(story):
    story.visits[1].sqlstate = "42704"


@breaks()
def refuse_a_consumer_with_no_position_after_a_recovery(story):
    story.visits[1].sqlstate = "55000"
    story.history.faults.append(Fault("recover", 50, 51))


@breaks("errors_are_the_documented_ones")
def refuse_it_again_once_it_has_named_one(story):
    story.visits[1].sqlstate = "55000"
    story.history.faults.append(Fault("recover", 25, 26))


@breaks("errors_are_the_documented_ones")
def refuse_a_position_that_a_recovery_kept(story):
    story.visits[2].sqlstate = "55000"
    story.history.faults.append(Fault("recover", 45, 46))


@breaks()
def refuse_the_last_position_if_an_epoch_may_be_lost(story):
    story.visits[2].sqlstate = "55000"
    story.history.faults.append(Fault("recover", 45, 46, passed_over_an_epoch=True))


@breaks("errors_are_the_documented_ones")
def refuse_a_much_earlier_one_too(story):
    story.visits[0].sqlstate = "55000"
    story.history.faults.append(Fault("recover", 45, 46, passed_over_an_epoch=True))


@breaks("slots_wait_for_a_position_after_a_recovery")
def go_on_past_a_recovery_with_no_position(story):
    story.visits[0].position = 0
    story.history.faults.append(Fault("recover", 25, 26))


@breaks("errors_are_the_documented_ones")
def lose_a_slot_before_a_recovery(story):
    story.visits[1].sqlstate = "55000"
    story.history.faults.append(Fault("recover", 70, 71))


@breaks("errors_are_the_documented_ones")
def lose_a_slot_that_was_made_after_a_recovery(story):
    story.visits[1].sqlstate = "55000"
    story.history.faults.append(Fault("recover", 1, 2))


@breaks("whole_tables_add_up")
def skip_a_row_in_a_large_table(story):
    story.report.views[0].totals["entries"] = [3, 2]


@breaks("whole_tables_add_up")
def show_later_rows_to_an_old_snapshot(story):
    story.report.views[1].totals["entries"] = [4, 4]


@breaks("postings_add_up")
def lose_what_a_trigger_wrote(story):
    story.inspected.odd_rows = {"balances": 1, "policy": 0}


@breaks("notifications_follow_commits")
def notify_of_a_commit_that_is_then_lost(story):
    story.listener.heard.append(story.lost.txn)


@breaks("notifications_follow_commits")
def skip_a_notification(story):
    story.listener.heard = [5]


@breaks("notifications_follow_commits")
def notify_the_wrong_way_round(story):
    story.listener.heard.reverse()


@breaks("notifications_follow_commits")
def notify_before_the_commit_can_be_read(story):
    story.listener.views = [view_of(ALL[:4], 56)]


@breaks("constraints_hold")
def let_an_old_writer_past_a_new_constraint(story):
    story.inspected.rules["unique"] = 1


@breaks("grants_bind_open_sessions")
def read_after_a_revocation(story):
    story.let_in.access = [2, 2]


@breaks("grants_bind_open_sessions")
def refuse_after_a_grant(story):
    story.kept_out.access = [3, 3]


@breaks("a_lock_shows_its_last_holders_commit")
def withdraw_twice_on_one_check(story):
    story.purse[1].withdrawn = 0


@breaks("a_lock_shows_its_last_holders_commit")
def miss_a_withdrawal_in_the_next_transaction(story):
    story.purse[2].withdrawn = 1


@breaks()
def read_during_a_revocation(story):
    story.let_in.access = [1, 2]


@breaks("errors_are_the_documented_ones")
def shut_a_reader_out_when_its_replica_replaces_its_data(story):
    story.report.sqlstate = "57P01"
    story.history.turns.append(Turn(1, 46, "replaced its data"))


def give_conflict(story, fault, action):
    story.report.sqlstate = "40001"
    story.report.message = f"{action} due to conflict with recovery"
    story.history.faults.append(Fault(fault, 0, 46))
    story.history.turns.append(Turn(1, 46, "replaced its data"))


@breaks()
def give_that_reader_a_conflict(story):
    give_conflict(story, "damage_pages", "terminating connection")


@breaks("connected_readers_are_never_cancelled")
def replace_its_data_without_cause(story):
    give_conflict(story, "pause_replica", "terminating connection")


@breaks("connected_readers_are_never_cancelled")
def cancel_that_report_for_cleanup(story):
    give_conflict(story, "damage_pages", "canceling statement")


@breaks()
def shut_a_reader_out_when_its_replica_is_stopped(story):
    story.report.sqlstate = "57P01"
    story.history.turns.append(Turn(1, 46, "stopped or led"))


@breaks("outcomes_are_told_truly")
def call_a_lost_commit_committed(story):
    story.asked[6].status = "committed"


@breaks("outcomes_are_told_truly")
def call_a_kept_commit_aborted(story):
    story.asked[5].status = "aborted"


@breaks("outcomes_are_told_truly")
def call_an_acknowledged_commit_open_on_the_primary(story):
    story.asked[5].status = "in progress"


@breaks("outcomes_are_told_truly")
def forget_an_id_on_the_primary(story):
    story.asked[6].outcome, story.asked[6].sqlstate = "failed", "22023"


@breaks()
def call_an_acknowledged_commit_open_on_a_replica(story):
    story.asked[5].on_primary, story.asked[5].status = False, "in progress"


@breaks("transaction_ids_never_repeat")
def give_a_lost_id_again(story):
    story.lost.xid = 55


@breaks("finished_copies_can_be_restored")
def finish_a_backup_that_is_not_whole(story):
    story.backup.views = []


@breaks("the_primary_is_never_stale")
def back_up_a_replica_that_is_behind(story):
    story.backup.views = [view_of([1, 2], 45)]


@breaks("only_saved_commits_are_streamed")
def stream_a_commit_that_is_then_lost(story):
    story.visits[2].deliveries.append(delivery(story.lost.txn))


@breaks("streamed_commits_are_whole")
def stream_part_of_a_commit(story):
    story.visits[2].deliveries = [delivery(5, without=1)]


@breaks("streamed_rows_have_their_own_shape")
def stream_rows_under_the_old_columns(story):
    story.visits[1].deliveries[1].shape = model.shape(0, 4)


@breaks("streamed_rows_have_their_own_shape")
def leave_out_the_rows_of_a_new_table(story):
    story.visits[1].deliveries[1].shape = ""


@breaks("streams_are_in_commit_order")
def stream_two_commits_the_wrong_way_round(story):
    story.visits[0].deliveries.reverse()


@breaks("streams_are_in_commit_order")
def stream_a_commit_at_another_position(story):
    story.visits[2].deliveries[0].lsn += 1


@breaks("streams_have_no_gap_or_repeat")
def skip_a_commit_after_the_first_snapshot(story):
    del story.visits[0].deliveries[0]


@breaks("streams_have_no_gap_or_repeat")
def skip_a_commit_in_a_failover(story):
    del story.visits[1].deliveries[1]


@breaks("streams_have_no_gap_or_repeat")
def stream_what_the_first_snapshot_had(story):
    story.visits[0].position = 0
    story.visits[0].deliveries.insert(0, delivery(1))


@breaks("streams_have_no_gap_or_repeat")
def repeat_a_commit_before_the_position_asked_for(story):
    story.visits[1].position = 300


@breaks("nodes_end_equal")
def change_one_nodes_row(story):
    story.replica.entries[0][3] += 1


@breaks("nodes_end_equal")
def change_a_row_that_no_client_reads(story):
    story.history.finals[0].tables, story.replica.tables = {"t": "2 17"}, {"t": "2 18"}


@breaks("nodes_end_equal")
def keep_a_table_on_one_node(story):
    story.replica.tables = {"t": "0 "}


def mark(story, txn, cell, position=0, bounds=(), outcome="ok", is_kept=True):
    story.add(Operation("cell", "read_and_mark", 0, True, 1, 2, outcome, txn=txn, marked=[cell],
                        commit_lsn=position, bounds=list(bounds)))
    for final in story.history.finals if is_kept else []:
        final.marks.append([cell, 1 + sum(each[0] == cell for each in final.marks), txn])


@breaks()
def read_and_mark_in_order(story):
    mark(story, 11, 0, 10, [[1, 0, 0]])
    mark(story, 12, 1, 0, [[0, 1, 1]], "unknown")
    mark(story, 13, 1, 30, [[0, 1, 9]])
    mark(story, 14, 1, 0, [[0, 0, 0]], "unknown", is_kept=False)
    story.add(Operation("read", "view_cells", 1, False, 1, 2, "ok", bounds=[[0, 1, 1], [1, 1, 1]]))


@breaks("marks_are_of_commits")
def lose_a_mark(story):
    mark(story, 11, 0, 10, is_kept=False)


@breaks("marks_are_of_commits")
def keep_a_refused_mark(story):
    mark(story, 11, 0, outcome="failed")


@breaks("serializable_transactions_follow_commit_order")
def miss_an_earlier_commit(story):
    mark(story, 11, 0, 10)
    mark(story, 12, 1, 20, [[0, 0, 0]])


@breaks("serializable_transactions_follow_commit_order")
def skew_two_unanswered_writes(story):
    mark(story, 11, 0, 0, [[1, 0, 0]], "unknown")
    mark(story, 12, 1, 0, [[0, 0, 0]], "unknown")


@breaks("serializable_transactions_follow_commit_order")
def view_a_later_commit_without_an_earlier(story):
    mark(story, 11, 0, 10)
    mark(story, 12, 1, 20)
    story.add(Operation("read", "view_cells", 1, False, 1, 2, "ok", bounds=[[0, 0, 0], [1, 1, 1]]))


@breaks("serializable_transactions_follow_commit_order")
def view_a_count_that_was_not_kept(story):
    story.add(Operation("read", "view_cells", 1, False, 1, 2, "ok", bounds=[[0, 1, 1]]))


@breaks("the_cluster_stays_up")
def crash_a_node(story):
    story.history.incidents.append(Incident("node1 ended by itself"))


@breaks("the_cluster_stays_up")
def never_reopen(story):
    story.history.finals.clear()


def test_the_undoctored_history_passes():
    assert checker.check(Story().history) == {}


@pytest.mark.parametrize("doctor, promises", DOCTORS)
def test_a_doctored_history_fails(doctor, promises):
    story = Story()
    doctor(story)
    assert set(checker.check(story.history)) == promises


def test_every_check_has_a_doctored_history():
    broken = set().union(*(doctor.values[1] for doctor in DOCTORS))
    assert broken >= {promise.__name__ for promise in checker.CHECKS}


def test_a_history_is_read_back_as_it_was_written(tmp_path):
    history = Story().history
    history.faults.append(Fault("kill_sync", 1, 2))
    history.incidents.append(Incident("stuck"))
    history.turns.append(Turn(1, 3, "stopped or led"))
    journal = Journal(tmp_path, "all")
    for record in (history.operations + history.finals + history.faults + history.incidents
                   + history.turns):
        journal.add(record)
    journal.close()
    assert records.load(tmp_path) == history
