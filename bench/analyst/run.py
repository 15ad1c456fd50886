#!/usr/bin/python3
"""Times an analyst's queries on a running Baton and a running PostgreSQL, and compares answers."""

import argparse
import re
import statistics
import subprocess
import sys
import time
from pathlib import Path

import psycopg

HERE = Path(__file__).parent


def timed(session, sql):
    started = time.perf_counter()
    rows = session.execute(sql).fetchall()
    return rows, (time.perf_counter() - started) * 1000


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("baton", help="its connection string")
    parser.add_argument("postgres", help="its connection string")
    parser.add_argument("--skewed", action="store_true",
                        help="the second set of tables and queries")
    parser.add_argument("--load", type=int, metavar="SCALE",
                        help="first replace the tables on both: 1 is about 0.5 GB")
    parser.add_argument("--only", default="", help="a pattern for the queries' names")
    parser.add_argument("--repeats", type=int, default=3, help="the fastest run counts")
    options = parser.parse_args()

    folder = HERE / "skewed" if options.skewed else HERE
    sessions = []
    for conninfo in (options.baton, options.postgres):
        if options.load:
            subprocess.run(["psql", "-Xq", "-v", "ON_ERROR_STOP=1", "-v", f"scale={options.load}",
                            "-d", conninfo, "-f", folder / "data.sql"], check=True)
        sessions.append(psycopg.connect(conninfo, autocommit=True, prepare_threshold=None))
        sessions[-1].execute("SET TimeZone = 'UTC'")

    ratios, all_agree = [], True
    print(f"{'query':24}{'Baton ms':>10}{'PostgreSQL ms':>15}{'ratio':>7}")
    for name, sql in re.findall(r"-- (\w+)\n(.*?);", (folder / "queries.sql").read_text(), re.S):
        if not re.search(options.only, name):
            continue
        rounds = [[timed(session, sql) for session in sessions] for _ in range(options.repeats)]
        ours, theirs = (min(spent for _, spent in runs) for runs in zip(*rounds))
        agree = all(baton[0] == postgres[0] for baton, postgres in rounds)
        all_agree &= agree
        ratios.append(theirs / ours)
        print(f"{name:24}{ours:10.0f}{theirs:15.0f}{ratios[-1]:7.1f}"
              f"{'' if agree else '  ANSWERS DIFFER'}", flush=True)
    print(f"geometric mean {statistics.geometric_mean(ratios):.2f}, lowest {min(ratios):.2f}")
    return 0 if all_agree else 1


if __name__ == "__main__":
    sys.exit(main())
