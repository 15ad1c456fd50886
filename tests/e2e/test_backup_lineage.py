"""A backup and archived log of two histories are never joined."""

import shutil

import pytest
import test_backup
from harness import wait_until
from test_backup import MARKS, cannot_archive, mark, marks_up_to
from test_scheduled_backups import backups

archived, restore, vault = test_backup.archived, test_backup.restore, test_backup.vault


@pytest.fixture
def keep_image(tmp_path):
    """Gives a call that puts the node's disk back, and leaves the node stopped."""
    def keep(node):
        def put_back():
            node.stop()
            shutil.rmtree(node.folder / "node0")
            (tmp_path / "image").rename(node.folder / "node0")

        node.stop()
        shutil.copytree(node.folder / "node0", tmp_path / "image")
        node.start()
        return put_back
    return keep


@pytest.mark.parametrize("new_marks", [1, 200])
def test_no_log_is_added_to_a_backup_of_another_history(standalone, vault, keep_image, new_marks):
    standalone.psql("CREATE TABLE marks (n int)")
    put_back = keep_image(standalone)
    mark(standalone, *range(50))
    vault.run("take", "--dir", standalone.folder)
    put_back()
    standalone.start()
    mark(standalone, *range(new_marks))
    standalone.stop()
    settings = standalone.folder / "node0.toml"
    settings.write_text(f"archive_dir = '{vault.folder}'\n{settings.read_text()}")
    standalone.start()
    wait_until(lambda: cannot_archive(standalone) or vault.pieces(), "it has tried")
    assert not (vault.folder / "log").exists()


def test_no_backup_is_added_to_the_log_of_another_history(archived, vault, restore, keep_image):
    put_back = keep_image(archived)
    mark(archived, 5)
    vault.wait_for(archived)
    put_back()
    archived.start()
    mark(archived, *range(-200, 0))
    assert "does not have" in vault.refusal("take", "--dir", archived.folder)
    assert restore().rows(MARKS) == marks_up_to(5)


@pytest.mark.parametrize("archived_marks", [10, 200])
def test_a_folder_that_has_both_never_gives_the_wrong_one(archived, vault, restore, keep_image,
                                                          baton, tmp_path, archived_marks):
    put_back = keep_image(archived)
    mark(archived, *range(5, archived_marks + 1))
    vault.wait_for(archived)
    put_back()
    archived.start()
    mark(archived, *range(-50, 0))
    other = test_backup.Vault(baton, tmp_path / "other")
    other.run("take", "--dir", archived.folder)
    archived.stop()
    shutil.copytree(other.folder, vault.folder, dirs_exist_ok=True)

    assert "another history" in vault.refusal("verify")
    if archived_marks == 10:
        assert "another history" in vault.refusal("restore", "--data-dir", tmp_path / "new")
    else:
        assert restore().rows(MARKS) == marks_up_to(archived_marks)
    assert len(restore("--position", f"0/{backups(other)[0]:X}").rows(MARKS)) == 54
