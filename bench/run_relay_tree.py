#!/usr/bin/python3
"""Run payments and reports on many replicas over many machines, and check their answers.

Run each step on the machine that it names, with the same BATON_SECRET and PGPASSWORD everywhere.
etcd must be running. The machines agree on a run's name, and meet in a table on the primary.

    on each voter's machine    start --etcd URL --host HOST --dir D --voter 0   (then 1 and 2)
    on the primary's           load --primary HOST
    on each replica machine    start --etcd URL --host HOST --dir D --replicas 20
    on each replica machine    report --primary HOST --host HOST --dir D --run NAME
    on the primary's           pay --primary HOST --etcd URL --dir D --run NAME --machines 50

`pay` prints the figures. Machines may be lost meanwhile, and `start --kill` restarts their nodes.
"""

import sys

from relay_tree.main import main

if __name__ == "__main__":
    sys.exit(main())
