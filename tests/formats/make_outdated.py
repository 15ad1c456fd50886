#!/usr/bin/python3
"""Has an earlier release run its script in outdated/, and keeps the folder for test_upgrade.py."""

import argparse
import tempfile
from pathlib import Path

from make_sample import HERE, LocalCluster, pack_folder


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("version", help="the release, which names the script")
    parser.add_argument("program", type=Path, help="that release's baton")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        node = LocalCluster(options.program, Path(scratch), 0, ["--memory=64MB"])
        node.start()
        try:
            node.psql((HERE / "outdated" / f"{options.version}.sql").read_text())
        finally:
            node.stop()
        pack_folder(Path(scratch), HERE / "outdated" / f"{options.version}.tar.xz")


if __name__ == "__main__":
    main()
