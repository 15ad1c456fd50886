#!/usr/bin/python3
"""Checks a cluster's promises under faults. See README.md, or --help."""

import sys

from audit.main import main

if __name__ == "__main__":
    sys.exit(main())
