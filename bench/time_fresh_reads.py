#!/usr/bin/python3
"""Run the night once for each --rate, with baton.fresh_reads on for every second run's reports.

It takes the options of run_night.py, such as --rate 40000,40000,40000,40000.
"""

import itertools
import sys

from driver.main import main
from driver.night import Night
from driver.turns import with_setting

SETTINGS = itertools.cycle(["off", "on"])


class AlternatingNight(Night):
    def start_reports(self) -> None:
        setting, plain = next(SETTINGS), self.cluster
        print(f"\nFresh reads are {setting}", flush=True)
        self.cluster = with_setting(plain, "baton.fresh_reads", setting)
        super().start_reports()
        self.cluster = plain


if __name__ == "__main__":
    sys.exit(main(AlternatingNight))
