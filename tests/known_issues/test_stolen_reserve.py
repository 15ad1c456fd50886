"""Room that the reserve gives up is anyone's."""

import os

from expected import bug, known_issue
from small_disks import answers_within, filled, needs_own_mounts, small_node
from test_start_without_room import ended


@needs_own_mounts
@known_issue("A node does not start while another program takes every byte that comes free on its "
             "disk")
def test_it_starts_without_its_reserve(start_cluster):
    with small_node(start_cluster) as (cluster, folder), filled(folder, leave=0) as top_up:
        with ended(cluster):
            os.truncate(folder / "reserve", 0)  # As the start would, so that the race is lost.
            top_up()
        with bug():
            assert answers_within(cluster, 10)
