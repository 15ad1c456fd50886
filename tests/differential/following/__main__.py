"""Changes tables, types, partitions and publications while a subscriber is behind.

    export PYTHONPATH=bench:tests/e2e:tests/differential
    /usr/bin/python3 -m following --publisher postgres --seeds 1-500 --shrink --out failures
    /usr/bin/python3 -m following --publisher postgres --replay failures/*

BATON_TEST_PUBLISHER names the bin folder of another PostgreSQL.
"""

import argparse
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

from driver.processes import ROOT

from .runs import MODES, PUBLISHERS, Find, Pair, started_pair
from .steps import read_script


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="following", description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", type=Path, default=ROOT / "build/baton")
    parser.add_argument("--publisher", choices=PUBLISHERS, default="baton")
    parser.add_argument("--replicas", type=int, default=0, help="with 2, a kill is a failover")
    parser.add_argument("--mode", choices=MODES, default="hazards")
    parser.add_argument("--seeds", default="1-100", metavar="FIRST-LAST")
    parser.add_argument("--rounds", type=int, default=3, help="the checks in one history")
    parser.add_argument("--only", default="", metavar="REGEX", help="the moves to draw, by name")
    parser.add_argument("--shrink", action="store_true", help="cut each failure down")
    parser.add_argument("--out", type=Path, help="a folder for the scripts, instead of printing")
    parser.add_argument("--replay", type=Path, nargs="+", metavar="SCRIPT")
    return parser.parse_args()


def outcomes(pair: Pair, options: argparse.Namespace) -> Iterator[tuple[str, Find | None]]:
    for script in options.replay or []:
        yield script.stem, pair.replay(read_script(script.read_text()))
    first, _, last = options.seeds.partition("-")
    for seed in [] if options.replay else range(int(first), int(last or first) + 1):
        yield (f"{options.publisher}-{options.mode}-{seed}",
               pair.run_seed(options.mode, seed, options.rounds, options.only))


def main() -> int:
    options = parse_arguments()
    failed = []
    with (tempfile.TemporaryDirectory(prefix="baton-following-") as folder,
          started_pair(options.program.absolute(), Path(folder), options.publisher,
                       options.replicas) as pair):
        for name, find in outcomes(pair, options):
            failed.append(find is not None)
            report = str(pair.shrunk(find) if find and options.shrink else find or "passed")
            if find and options.out:
                options.out.mkdir(parents=True, exist_ok=True)
                (options.out / f"{name}.txt").write_text(report)
                report = report.partition("\n")[0]
            print(f"{name}: {report}", flush=True)
    print(f"{sum(failed)} of {len(failed)} failed. {dict(sorted(pair.tally.items()))}")
    return any(failed)


sys.exit(main())
