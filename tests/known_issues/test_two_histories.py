"""No process can be put back with its memory here, so a C++ test stands in for the lender."""

import subprocess

from expected import bug, known_issue


@known_issue("After all voters were restored with their memory, a replica can borrow a page of the "
             "lost history from a node that has not reached the primary since, once the replica no "
             "longer has the log where that node stopped")
def test_a_page_of_another_history_is_refused(build):
    done = subprocess.run([build / "txn_test", "--gtest_also_run_disabled_tests",
                           "--gtest_filter=Borrowing.*ThoughThatLogIsGone"],
                          capture_output=True, text=True)
    assert "1 test from Borrowing" in done.stdout
    with bug():
        assert "histories are mixed" not in done.stdout
    assert done.returncode == 0, done.stdout
