"""One damaged page should cost only what is in it."""

import time

import psycopg
import pytest
from test_damaged_pages import TABLES, damage_marked_page


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="the catalog loads as a whole, and one of its rows needs that page")
def test_sound_tables_can_be_read_though_a_schema_change_cannot_be_undone(standalone):
    standalone.psql(TABLES)
    unfinished = standalone.connect()
    unfinished.execute("BEGIN; UPDATE hurt SET note = '' WHERE id = 2000;"
                       "ALTER TABLE hurt ADD more int")
    standalone.psql("CHECKPOINT")
    standalone.kill(0)
    damage_marked_page(standalone, max)
    standalone.start_node(0)
    deadline = time.monotonic() + 10  # Waiting longer would change nothing.
    while True:
        try:
            standalone.rows("TABLE sound")
            return
        except psycopg.Error as refusal:
            assert time.monotonic() < deadline, refusal
            time.sleep(0.2)
