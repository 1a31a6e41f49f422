"""Prints where a run's time went, as Markdown tables. docs/fleet.md describes them."""

import argparse
from pathlib import Path

from .bugs import print_bugs, print_slots
from .machines import print_machines
from .requests import print_collectors, print_requests
from .results import Timeline, read_scored_flows

parser = argparse.ArgumentParser(prog="bin/scale timeline", description=__doc__)
parser.add_argument("from_time", metavar="FROM", type=float, help="a Unix time")
parser.add_argument("to_time", metavar="TO", type=float, help="a later Unix time")
parser.add_argument("directory", metavar="DIRECTORY", type=Path, help="holds a directory of results for each host")
parser.add_argument("--fault-at", metavar="TIME", type=float, help="also measure the recovery from a fault at this Unix time")
options = parser.parse_args()
if not 0 < options.to_time - options.from_time <= 86_400:
    parser.error(f"TO is {options.to_time - options.from_time} s after FROM; expected more than 0 and at most 86400 s")

timeline = Timeline(options.directory)
if not timeline.seals_by_collector:
    parser.error(f"{options.directory} has no collector's timeline; run the nodes with RACEPROOF_TIMELINE=1")
print_bugs(timeline, read_scored_flows(options.directory), options.from_time, options.to_time)
print_slots(timeline, options.from_time, options.to_time)
print_requests(options.directory, timeline, options.from_time, options.to_time)
print_collectors(timeline, options.from_time, options.to_time, options.fault_at)
print_machines(options.directory, options.from_time, options.to_time)
