#!/usr/bin/env python3
"""Starts 136 bugs at once among 356 correct flows. Each must be reported within 300 s, and no other flow. Needs 32 idle cores."""
import argparse
import json
import subprocess
import sys
from pathlib import Path

DEADLINE_SECONDS = 300
FLEET_OPTIONS = "--services 400 --bug-copies 4 --twin-copies 5 --seconds 30 --timeout 420 --json".split()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int)
    parser.add_argument("--product", type=Path, default=Path.cwd(), help="a built checkout")
    parser.add_argument("--base-port", type=int, default=16400)
    options = parser.parse_args()
    output = subprocess.run(
        [options.product.resolve() / "bin" / "fleet", "verify", *FLEET_OPTIONS, "--seed", str(options.seed), "--base-port", str(options.base_port)],
        stdout=subprocess.PIPE, text=True).stdout
    try:
        score = json.loads(output)
    except ValueError:
        print("HARNESS FAILED: bin/fleet verify printed no score")
        return 2
    passed = score["found"] == score["planted"] and score["false_reports"] == 0 and score["max_report_seconds"] <= DEADLINE_SECONDS
    print("OK:" if passed else "BUG:", {name: score.get(name) for name in ("planted", "found", "false_reports", "max_report_seconds", "queued_replays")})
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
