#!/usr/bin/python3
"""Run a double-entry ledger beyond memory, on Baton and PostgreSQL, and check its books."""

import sys

from ledger.main import main

if __name__ == "__main__":
    sys.exit(main())
