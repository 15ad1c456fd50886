#!/usr/bin/python3
"""Plot the figures that `run_night.py --json` wrote. It needs python3-matplotlib.

    bench/plot.py latency OUT.svg LABEL=FILE...      p99 against the offered rate of each run
    bench/plot.py throughput OUT.svg LABEL=FILE...   commits in each window of the last run
    bench/plot.py night OUT.svg LABEL=FILE...        the three rates of the last run, side by side
"""

import argparse
import json
from pathlib import Path
from typing import Any

import matplotlib.pyplot as pyplot

P99_LIMIT_MS = 10
# Each rate's title, where a run has it, and its target.
RATES = [("Commits a second", "writes", "per_second", 40_000),
         ("Reports a second", "reports", "per_second", 20_000),
         ("Dump, MB/s", "dump", "mb_per_second", 500)]
Series = dict[str, list[dict[str, Any]]]  # Each label's runs.


def finish_lines(axes: Any) -> None:
    axes.yaxis.set_major_formatter("{x:,.0f}")
    axes.grid(alpha=0.3)
    axes.legend()


def latency(figure: Any, series: Series) -> None:
    axes = figure.subplots()
    for label, runs in series.items():
        axes.loglog([run["writes"]["offered"] for run in runs],
                    [run["writes"]["p99_ms"] for run in runs], "o-", label=label)
    axes.axhline(P99_LIMIT_MS, color="grey", linestyle=":")
    axes.xaxis.set_major_formatter("{x:,.0f}")
    axes.set(xlabel="Offered transactions a second", ylabel="p99, ms")
    finish_lines(axes)


def throughput(figure: Any, series: Series) -> None:
    axes = figure.subplots()
    for label, runs in series.items():
        windows = runs[-1]["writes"]["windows"]
        axes.plot([window["start_second"] for window in windows],
                  [window["per_second"] for window in windows], label=label)
    axes.set(xlabel="Seconds", ylabel="Commits a second", ylim=(0, None))
    finish_lines(axes)


def night(figure: Any, series: Series) -> None:
    figure.set_figheight(0.9 + 0.35 * len(series))
    for axes, (title, part, key, target) in zip(figure.subplots(1, 3, sharey=True), RATES):
        rates = [runs[-1][part][key] for runs in series.values()]
        bars = axes.barh(list(series), rates, color=[f"C{index}" for index in range(len(rates))])
        axes.bar_label(bars, [f"{rate:,.0f}" for rate in rates], padding=3)
        axes.axvline(target, color="grey", linestyle=":")
        axes.set(title=title, xlim=(0, 1.45 * max(*rates, target)), xticks=[target],
                 xticklabels=["target"], ylim=(len(rates) - 0.5, -0.5))


def main() -> None:
    plots = {"latency": latency, "throughput": throughput, "night": night}
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("plot", choices=plots)
    parser.add_argument("out", type=Path)
    parser.add_argument("series", nargs="+", metavar="LABEL=FILE")
    given = parser.parse_args()
    series = {label: json.loads(Path(file).read_text())["runs"]
              for label, _, file in (text.rpartition("=") for text in given.series)}
    pyplot.rcParams["svg.fonttype"] = "none"
    figure = pyplot.figure(figsize=(7, 3.5), layout="constrained")
    plots[given.plot](figure, series)
    figure.savefig(given.out)


if __name__ == "__main__":
    main()
