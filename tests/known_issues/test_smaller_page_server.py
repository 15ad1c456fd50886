"""With two copies of each page, neither may be erased before its replacement is in hand."""

import time

import pytest
from expected import bug, known_issue
from overfilled import filled_and_dropped
from small_disks import needs_own_mounts


@needs_own_mounts
@known_issue("With two copies of each page, a page server whose smaller disk is wholly filled by "
             "the data gets no room back from a `DROP TABLE`")
@pytest.mark.long
def test_a_drop_gives_room_to_one_of_two_page_servers(start_cluster):
    options = ["--page-servers=2", "--page-copies=2"]
    with filled_and_dropped(start_cluster, 4, options=options) as (_, has_caught_up):
        deadline = time.monotonic() + 40  # Waiting longer would change nothing.
        while not has_caught_up():
            with bug():
                assert time.monotonic() < deadline
            time.sleep(0.5)
