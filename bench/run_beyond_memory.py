#!/usr/bin/python3
"""Run three workloads whose data outgrows the memory, on Baton and PostgreSQL, and check them."""

import sys

from beyond.main import main

if __name__ == "__main__":
    sys.exit(main())
