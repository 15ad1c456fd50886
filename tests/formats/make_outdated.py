#!/usr/bin/python3
"""Has an earlier release run its script in outdated/, and keeps the folder for test_upgrade.py."""

import argparse
import tempfile
from pathlib import Path

from make_sample import HERE, LocalCluster, pack

NEXT_PART = "-- and the next release the rest."


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("version", help="the release, which names the script")
    parser.add_argument("programs", type=Path, nargs="+",
                        help="that release's baton, and one for each further part of the script")
    options = parser.parse_args()
    script = (HERE / "outdated" / f"{options.version}.sql").read_text()
    with tempfile.TemporaryDirectory() as scratch:
        node = LocalCluster(options.programs[0], Path(scratch), 0, ["--memory=64MB"])
        for program, part in zip(options.programs, script.split(NEXT_PART), strict=True):
            node.program = program
            node.start()
            try:
                node.psql(part)
            finally:
                node.stop()
        pack(Path(scratch), HERE / "outdated" / f"{options.version}.tar.xz")


if __name__ == "__main__":
    main()
