#!/usr/bin/python3
"""Take all but so many megabytes of this machine's memory, until interrupted.

    bench/leave_memory.py 1500

This holds a server and the operating system's cache to one limit. Use a machine with no swap and
nothing else to do.
"""

import argparse
import mmap
import signal

import psutil


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("megabytes", type=int)
    taken = psutil.virtual_memory().total - (parser.parse_args().megabytes << 20)
    if psutil.swap_memory().total or taken <= 0:
        parser.error("this machine has swap, or less memory than that")
    with mmap.mmap(-1, taken, flags=mmap.MAP_PRIVATE) as memory:
        memory.madvise(mmap.MADV_HUGEPAGE)
        for offset in range(0, taken, mmap.PAGESIZE):
            memory[offset] = 1
        print("ready", flush=True)
        signal.pause()


if __name__ == "__main__":
    main()
