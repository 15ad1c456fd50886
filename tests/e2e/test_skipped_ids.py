"""Moving transaction IDs past a dump's spoils neither earlier ones nor later ones."""

import shutil

import psycopg
import pytest
import test_backup

restore, vault = test_backup.restore, test_backup.vault


def end(session, how):
    session.execute("BEGIN")
    given, = session.execute("SELECT txid_current()").fetchone()
    session.execute(how)
    return given


@pytest.mark.parametrize("last", [(1 << 26) + 5, (1 << 32) + 5, (900 << 40) + 5])
def test_a_long_skip_keeps_recent_outcomes_and_low_bits_rising(standalone, last):
    with standalone.connect() as session:
        before = [end(session, "COMMIT"), end(session, "ROLLBACK")]
        session.execute(f"SELECT baton_skip_transaction_ids('{last}')")
        after = end(session, "ROLLBACK")
        assert after > last and 0 < (after - before[-1]) % (1 << 32) < 1 << 31
        assert session.execute("SELECT txid_status(id) FROM unnest(%s::bigint[]) id",
                               [[*before, after]]
                               ).fetchall() == [("committed",), ("aborted",), ("aborted",)]


def test_two_losses_give_different_ids_though_a_skip_has_passed_their_epochs(standalone, vault,
                                                                             restore):
    standalone.psql(f"SELECT baton_skip_transaction_ids('{10_000 << 40}')")
    vault.run("take", "--dir", standalone.folder)
    first, second = (restore().rows("SELECT txid_current()")[0][0] for _ in range(2))
    assert first >> 40 > 10_000 and second > first + (1 << 32)


def test_a_skip_that_was_lost_and_is_made_again_gives_other_ids(standalone, vault, restore):
    skip = f"SELECT baton_skip_transaction_ids('{5_000 << 40}')"
    vault.run("take", "--dir", standalone.folder)
    standalone.psql(skip)
    (lost,), = standalone.rows("SELECT txid_current()")
    restored = restore()
    restored.psql(skip)
    (given,), = restored.rows("SELECT txid_current()")
    assert given >> 40 > lost >> 40 >= 5_000
    assert restored.rows(f"SELECT txid_status({lost})") != [("committed",)]


@pytest.mark.parametrize("last", [5_000 << 40, (1 << 62) - 1])
def test_ids_do_not_go_back_when_a_skip_past_a_dumps_is_lost(standalone, vault, restore, last):
    vault.run("take", "--dir", standalone.folder)
    standalone.psql(f"SELECT baton_skip_transaction_ids('{last}')")
    lost = standalone.rows("SELECT txid_current()")
    restored = restore()
    assert restored.rows("SELECT txid_current()") > lost
    assert restored.rows(f"SELECT txid_status({lost[0][0]})") == [("aborted",)]


@pytest.mark.parametrize("notes", ["kept", "lost"])
def test_each_restore_goes_on_past_the_ids_of_the_last(standalone, vault, restore, notes):
    vault.run("take", "--dir", standalone.folder)
    given = []
    for _ in range(4):
        restored = restore()
        given += restored.rows("SELECT txid_current()")
        restored.stop()
        if notes == "lost":
            shutil.rmtree(vault.folder / "forks")
    assert given == sorted(set(given))


@pytest.mark.parametrize("drawn_from", ["each", "the last"])
def test_a_restore_passes_the_ids_of_quick_ones_that_left_no_note(standalone, vault, restore,
                                                                  drawn_from):
    vault.run("take", "--dir", standalone.folder)
    if drawn_from == "each":
        restore().rows("SELECT txid_current()")
    else:
        for trial in range(7):
            vault.run("restore", "--data-dir", standalone.folder / f"{trial}", "--memory=64MB")
            shutil.rmtree(standalone.folder / f"{trial}")
    last = restore().rows("SELECT txid_current()")
    shutil.rmtree(vault.folder / "forks")
    assert restore().rows("SELECT txid_current()") > last


def test_a_skip_far_ahead_of_the_calendar_is_refused(standalone):
    with pytest.raises(psycopg.errors.InvalidParameterValue, match="at most"):
        standalone.rows(f"SELECT baton_skip_transaction_ids('{(1 << 63) - 1}')")
