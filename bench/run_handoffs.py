#!/usr/bin/python3
"""Stress a handoff on Baton, or measure what a long snapshot costs. See handoffs/README.md."""

import sys

from handoffs.main import main

if __name__ == "__main__":
    sys.exit(main())
