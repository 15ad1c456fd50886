#!/usr/bin/python3
"""Run the night on Baton or PostgreSQL, check every answer, and print the figures."""

import sys

from driver.main import main

if __name__ == "__main__":
    sys.exit(main())
