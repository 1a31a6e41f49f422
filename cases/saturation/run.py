#!/usr/bin/env python3
"""Runs the fault test with three overlapping faults on two CPUs. Exits with 1 on a violation, and 2 if the test gave no result."""
import argparse
import json
import os
import subprocess
import sys
from pathlib import Path

CPU_COUNT = 2
FAULT_TEST_OPTIONS = "--seconds 60 --long-every 0 --overlap 3 --faults rolling_restart,kill,pause --json".split()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int)
    parser.add_argument("--product", type=Path, default=Path.cwd(), help="a built checkout")
    parser.add_argument("--base-port", type=int, help="unused: the fault test has its own network namespace")
    options = parser.parse_args()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-CPU_COUNT:])
    output = subprocess.run([options.product.resolve() / "bin" / "fault-test", *FAULT_TEST_OPTIONS, "--seed", str(options.seed)], stdout=subprocess.PIPE, text=True).stdout
    try:
        violations = json.loads(output)["violations"]
    except ValueError:
        print("HARNESS FAILED: bin/fault-test printed no result")
        return 2
    print(f"BUG: {len(violations)} violations: {violations}" if violations else "OK")
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
