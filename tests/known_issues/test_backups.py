"""A folder of backups stays usable through a prune, and it shows when one is not."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import test_object_storage as stored
from expected import bug, known_issue
from harness import wait_until
from object_store import Gateway
from test_backup import Vault
from test_unreliable_store import meddle, take

vault, seaweedfs = stored.vault, stored.seaweedfs


@known_issue("A restore fails if its backup is pruned meanwhile")
def test_a_restore_outlasts_a_prune(standalone, vault, tmp_path, monkeypatch):
    take(vault, standalone)
    vault.run("restore", "--data-dir", tmp_path / "undisturbed")
    standalone.psql("CREATE TABLE t ()")
    pruned = threading.Event()
    reads = meddle(vault, "GET", "/parts/", lambda _, pass_on: pruned.wait() and pass_on(),
                   times=10**6)
    with ThreadPoolExecutor() as pool, Gateway(vault.server) as unhindered:
        restoring = pool.submit(vault.attempt, "restore", "--data-dir", tmp_path / "new")
        try:
            wait_until(lambda: reads, "the restore has chosen its backup")
            monkeypatch.setenv("AWS_ENDPOINT_URL", unhindered.url)
            take(vault, standalone)
            vault.run("prune", "--keep=1")
        finally:
            pruned.set()
    done = restoring.result()
    assert done.returncode == 0 or "is missing" in done.stderr
    with bug():
        assert done.returncode == 0, done.stderr


@known_issue("A manifest that the store applies after its backup was pruned makes `verify` fail")
def test_a_late_manifest_of_a_pruned_backup_is_no_damage(standalone, vault):
    held = []
    meddle(vault, "PUT", "/manifest$", lambda _, pass_on: held.append(pass_on))
    for table in "ab":
        standalone.psql(f"CREATE TABLE {table} ()")
        take(vault, standalone)
    vault.run("prune", "--keep=1")
    vault.run("verify")
    held[0]()
    done = vault.attempt("verify")
    with bug():
        assert done.returncode == 0, done.stderr


@known_issue("An archive that has no backup yet, and so cannot be restored, raises no alarm until "
             "one is due")
def test_an_archive_without_a_backup_raises_the_alarm(standalone, baton, tmp_path):
    folder = Vault(baton, tmp_path / "vault")
    folder.receive_from(standalone, "backup_interval = 'off'")
    standalone.psql("CREATE TABLE t ()")
    folder.wait_for(standalone)
    assert "no backup" in folder.refusal("restore", "--data-dir", tmp_path / "new")
    time.sleep(3)  # The node looks at such a folder once a second.
    status, = wait_until(lambda: [node for node in standalone.status() if node["serving"]],
                         "the node answers")
    with bug():
        assert status["archive_broken"]
