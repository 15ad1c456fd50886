"""Encrypted backups, archived log and dumps. tests/server/envelope_test.cpp has the format."""

import secrets

import pytest
import test_backup
from driver.processes import free_ports
from harness import wait_until
from test_backup import cannot_archive
from test_dump_machines import output_of, start_dump

restore, vault = test_backup.restore, test_backup.vault

CARD = "4556737586899855"
CARDS = f"CREATE TABLE cards (number text DEFAULT '{CARD}'); INSERT INTO cards DEFAULT VALUES"


def make_key(file, text=None):
    file.touch(0o600)
    file.write_text(text or secrets.token_hex(32) + "\n")
    return file


@pytest.fixture
def key_file(tmp_path):
    return make_key(tmp_path / "backup.key")


def contents(folder):
    return {file: file.read_bytes() for file in folder.glob("**/*") if file.is_file()}


def test_backups_and_log_open_only_with_their_key(standalone, vault, restore, baton, key_file,
                                                  tmp_path):
    vault.receive_from(standalone, f"archive_key_file = '{key_file}'")
    standalone.psql(CARDS)
    assert baton("backup", "take", "--dir", standalone.folder).returncode == 0
    standalone.psql("INSERT INTO cards DEFAULT VALUES")
    vault.wait_for(standalone)
    standalone.stop()
    before = contents(vault.folder)
    assert not any(CARD.encode() in data or b"\x28\xb5\x2f\xfd" in data[:64]
                   for data in before.values()), "neither text nor a zstd frame"
    other = make_key(tmp_path / "other.key")
    for command in (["verify"], ["prune", "--keep=1"], ["restore", "--data-dir", tmp_path / "new"]):
        assert "no key was given" in vault.refusal(*command)
        assert "another key" in vault.refusal(*command, "--key-file", other)
    assert contents(vault.folder) == before
    from_an_editor = make_key(tmp_path / "edited.key",
                              f"\ufeff{key_file.read_text().strip().upper()}\r\n")
    assert restore("--key-file", from_an_editor).rows("TABLE cards") == [(CARD,), (CARD,)]


@pytest.mark.parametrize("change", ["new key", "no key", "first key"])
def test_a_node_with_the_wrong_key_leaves_the_archive_alone(standalone, vault, key_file, change):
    setting = f"archive_key_file = '{key_file}'\n"
    vault.receive_from(standalone, "" if change == "first key" else setting)
    standalone.stop()
    before = contents(vault.folder)
    make_key(key_file)
    settings = standalone.folder / "node0.toml"
    kept = [line for line in settings.open() if not line.startswith("archive_key_file")]
    settings.write_text(("" if change == "no key" else setting) + "".join(kept))
    standalone.start()
    standalone.psql(CARDS)
    wait_until(lambda: cannot_archive(standalone), "it has tried")
    assert contents(vault.folder) == before


def test_a_dump_opens_only_whole_and_with_its_key(start_cluster, baton, key_file, tmp_path):
    source, target = start_cluster(replicas=0), start_cluster(replicas=0)
    source.psql(CARDS)
    source.run(source.program, "dump", "-f", dump := tmp_path / "dump", "--key-file", key_file)
    source.run(source.program, "dump", "-f", plain := tmp_path / "plain")

    def refusal(folder, *key):
        done = baton("restore", "-f", folder, *key, env=target.environment())
        assert done.returncode == 1
        return done.stderr

    assert "no key was given" in refusal(dump)
    assert "another key" in refusal(dump, "--key-file", make_key(tmp_path / "other.key"))
    assert "is not encrypted" in refusal(plain, "--key-file", key_file)
    assert len(files := contents(dump)) == 2
    for file, data in files.items():
        assert CARD.encode() not in data and b"cards" not in data
        file.write_bytes(data[:-20] + bytes([data[-20] ^ 1]) + data[-19:])
        assert f"{file} is damaged" in refusal(dump, "--key-file", key_file)
        file.write_bytes(data)
    target.run(target.program, "restore", "-f", dump, "--key-file", key_file)
    assert target.rows("TABLE cards") == [(CARD,)]


def test_each_machine_of_a_dump_needs_the_same_key(standalone, baton, key_file, tmp_path):
    standalone.psql(CARDS)
    address = f"127.0.0.1:{free_ports(1)}"
    with start_dump(standalone, tmp_path / "a", "--listen", address, "--machines=2",
                    "--key-file", key_file) as leader:
        for wrong in ([], ["--key-file", make_key(tmp_path / "other.key")]):
            joiner = start_dump(standalone, tmp_path / "b", "--join", address, *wrong)
            assert "the same --key-file" in output_of(joiner, 1)
        output_of(start_dump(standalone, tmp_path / "b", "--join", address, "--key-file", key_file))
        output_of(leader)
    for folder in "ab":
        assert baton("restore", "--check", "--share", "-f", tmp_path / folder,
                     "--key-file", key_file).returncode == 0


def test_a_key_file_must_be_private_and_hold_a_key(vault, key_file, tmp_path):
    assert "64 hexadecimal" in vault.refusal("verify", "--key-file",
                                             make_key(tmp_path / "words", "correct horse"))
    assert "missing" in vault.refusal("verify", "--key-file", tmp_path / "none")
    key_file.chmod(0o644)
    assert "chmod 600" in vault.refusal("verify", "--key-file", key_file)
