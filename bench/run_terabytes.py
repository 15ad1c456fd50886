#!/usr/bin/python3
"""Take a database of terabytes through its life, with rows that pack thirty to one.

    bench/run_terabytes.py --gigabytes 20                         # on this machine
    bench/run_terabytes.py --gigabytes 4200 --config node.toml    # on machines of serve_node.py

The second has the 270 million pages of the night at 3 TB, with real maps and inner nodes. But a
page takes one sector, so this tests the structure, and not the disks' bandwidth.

With --config, run it on a voter's machine that does not lead, with PGPASSWORD set. It then asks you
for each fault, and goes on once it sees it. Name steps to run only those.
"""

import sys

from terabytes.main import main

if __name__ == "__main__":
    sys.exit(main())
