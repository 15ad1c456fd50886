"""A standalone node opens with every commit, though one of the files that a start needs is not as
it was written."""

import pytest

NOTE = b"TheLastPaymentOfAll"


def pay_and_kill(node):
    with node.connect() as session:
        session.execute("CREATE TABLE payments AS SELECT 'first' AS note")
        session.execute(f"INSERT INTO payments VALUES ('{NOTE.decode()}')")
        node.kill(0)


def assert_opens_whole(node):
    node.start_node(0)
    node.wait_until_all_serve()
    assert node.rows("SELECT count(*) FROM payments") == [(2,)]


def zero_from_the_note(file):
    stored = file.read_bytes()
    file.write_bytes(stored[:stored.index(NOTE)].ljust(len(stored), b"\0"))


def change_an_earlier_record(file):
    stored = bytearray(file.read_bytes())
    stored[stored.index(b"payments")] ^= 1
    file.write_bytes(stored)


@pytest.mark.parametrize("harm", [zero_from_the_note, change_an_earlier_record,
                                  lambda file: file.unlink()])
def test_its_log(standalone, harm):
    pay_and_kill(standalone)
    harm(standalone.folder / f"node0/log/{0:016x}")
    assert_opens_whole(standalone)


def test_its_identity(standalone):
    pay_and_kill(standalone)
    file = standalone.folder / "node0/identity"
    sound = file.read_text()
    for damaged in ["", sound.replace('"format":1', '"format":3'),
                    sound.replace('"id":"', '"id":"0')]:
        assert damaged != sound
        file.write_text(damaged)
        assert_opens_whole(standalone)
        assert file.read_text() == sound
        standalone.kill(0)
