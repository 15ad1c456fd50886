#!/usr/bin/python3
"""Run the night and kill its primary halfway. It takes the options of run_night.py."""

import sys

from driver.killed_night import KilledNight
from driver.main import main

if __name__ == "__main__":
    sys.exit(main(KilledNight))
