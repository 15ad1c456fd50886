#!/usr/bin/python3
"""Plot the figures that `run_night.py --json` wrote. It needs python3-matplotlib.

    bench/plot.py latency OUT.svg LABEL=FILE...      p99 against the offered rate of each run
    bench/plot.py throughput OUT.svg LABEL=FILE...   commits in each window of the last run
"""

import argparse
import json
from pathlib import Path
from typing import Any

import matplotlib.pyplot as pyplot

P99_LIMIT_MS = 10
Series = dict[str, list[dict[str, Any]]]  # The write figures of each label's runs.


def latency(axes: Any, series: Series) -> None:
    for label, runs in series.items():
        axes.loglog([run["offered"] for run in runs], [run["p99_ms"] for run in runs], "o-",
                    label=label)
    axes.axhline(P99_LIMIT_MS, color="grey", linestyle=":")
    axes.xaxis.set_major_formatter("{x:,.0f}")
    axes.set(xlabel="Offered transactions a second", ylabel="p99, ms")


def throughput(axes: Any, series: Series) -> None:
    for label, runs in series.items():
        windows = runs[-1]["windows"]
        axes.plot([window["start_second"] for window in windows],
                  [window["per_second"] for window in windows], label=label)
    axes.set(xlabel="Seconds", ylabel="Commits a second", ylim=(0, None))


def main() -> None:
    plots = {"latency": latency, "throughput": throughput}
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("plot", choices=plots)
    parser.add_argument("out", type=Path)
    parser.add_argument("series", nargs="+", metavar="LABEL=FILE")
    given = parser.parse_args()
    series = {label: [run["writes"] for run in json.loads(Path(file).read_text())["runs"]]
              for label, _, file in (text.rpartition("=") for text in given.series)}
    pyplot.rcParams["svg.fonttype"] = "none"
    figure, axes = pyplot.subplots(figsize=(7, 3.5), layout="constrained")
    plots[given.plot](axes, series)
    axes.yaxis.set_major_formatter("{x:,.0f}")
    axes.grid(alpha=0.3)
    axes.legend()
    figure.savefig(given.out)


if __name__ == "__main__":
    main()
