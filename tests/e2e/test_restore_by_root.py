"""What root's restore leaves in a folder of backups does not stop its owner."""

import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs two users")
def test_an_interrupted_restore_holds_nothing(standalone, baton, build):
    with tempfile.TemporaryDirectory() as top:
        vault, program = Path(top, "vault"), shutil.copy(build / "baton", top)
        for table in "ab":
            standalone.psql(f"CREATE TABLE {table} AS SELECT md5(n::text) "
                            "FROM generate_series(1, 1000) n")
            baton("backup", "take", "--folder", vault, "--dir", standalone.folder, check=True)
        subprocess.run(["chown", "-R", "nobody", top], check=True)
        # The first write to the new folder kills it.
        restore = subprocess.run(["prlimit", "--fsize=0", "--core=0", program, "backup", "restore",
                                  "--folder", vault, "--memory=64MB", "--data-dir", f"{top}/new"],
                                 capture_output=True)
        assert restore.returncode == -signal.SIGXFSZ and list(vault.glob("reading-*"))
        said = subprocess.run([program, "backup", "prune", "--folder", vault, "--keep=1"],
                              user="nobody", check=True, capture_output=True, text=True)
        assert "removed 1 of 2" in said.stdout, said
