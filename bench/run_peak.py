#!/usr/bin/python3
"""Time overload, faults, slow machines and an upgrade under the night's load, and check them."""

import sys

from peak.main import main

if __name__ == "__main__":
    sys.exit(main())
