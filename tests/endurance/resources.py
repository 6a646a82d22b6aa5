#!/usr/bin/env python3
"""Samples the memory, descriptors and threads of a job's relays and ranks, and reports their growth."""

import argparse
import collections
import json
import statistics
import sys
import time
from itertools import pairwise
from pathlib import Path

# The growth from the second to the last quarter of a process's lifetime above which it is reported.
GROWTH_LIMITS = {"anonymous_kib": 2048, "descriptors": 4, "threads": 1}
MEMORY_GROWTH_FRACTION = 0.1
MIN_SAMPLE_COUNT = 8


def name_process(directory: Path) -> str | None:
    """Returns the name of a relay or rank, or None for any other process."""
    arguments = (directory / "cmdline").read_bytes().decode(errors="replace").split("\0")
    if arguments[1:2] == ["relay"] and "--name" in arguments and "--supervise" not in arguments:
        return f"relay {arguments[arguments.index('--name') + 1]}"
    entries = (directory / "environ").read_bytes().decode(errors="replace").split("\0")
    environment = dict(entry.split("=", 1) for entry in entries if "=" in entry)
    if "FARLINK_RANK" in environment and "FARLINK_SITE" in environment and arguments[1:2] != ["exec"]:
        return f"rank {environment['FARLINK_SITE']}/{environment['FARLINK_RANK']}"
    return None


def read_sample(directory: Path, executables: set[Path]) -> dict[str, object] | None:
    """Returns the sample of a relay or rank that runs one of `executables`, or None."""
    try:
        name = (directory / "exe").readlink() in executables and name_process(directory)
        if not name:
            return None
        status = dict(line.split(":", 1) for line in (directory / "status").read_text().splitlines())
        return {
            "time": round(time.time()),
            "name": name,
            "process_id": int(directory.name),
            "anonymous_kib": int(status["RssAnon"].split()[0]),
            "descriptors": len(list((directory / "fd").iterdir())),
            "threads": int(status["Threads"]),
        }
    except (OSError, KeyError):
        # The process has exited, or belongs to another user.
        return None


def sample_processes(arguments: argparse.Namespace) -> None:
    executables = {path.resolve() for path in arguments.executables}
    while True:
        for directory in Path("/proc").glob("[0-9]*"):
            if sample := read_sample(directory, executables):
                print(json.dumps(sample), flush=True)
        time.sleep(arguments.interval)


def report_growth(arguments: argparse.Namespace) -> None:
    histories = collections.defaultdict(list)
    for path in arguments.files:
        for sample in map(json.loads, path.read_text().splitlines()):
            histories[sample["name"], sample["process_id"]].append(sample)
    min_count = max(MIN_SAMPLE_COUNT, max(map(len, histories.values()), default=0) // 2)
    processes = {key: samples for key, samples in histories.items() if len(samples) >= min_count}
    if not processes:
        sys.exit(f"no process has {min_count} samples")
    growth_count = 0
    for metric, limit in GROWTH_LIMITS.items():
        groups = collections.defaultdict(list)
        for (name, _), samples in sorted(processes.items()):
            bounds = [len(samples) * index // 4 for index in range(5)]
            quarters = [statistics.median(s[metric] for s in samples[a:b]) for a, b in pairwise(bounds)]
            groups[name if name.startswith("relay") else "ranks"].append(quarters)
            margin = MEMORY_GROWTH_FRACTION * quarters[1] if metric == "anonymous_kib" else 0
            if quarters[3] - quarters[1] > limit + margin:
                growth_count += 1
                print(f"GROWTH: {metric} of {name} by quarter: {quarters}")
        for group, rows in groups.items():
            means = ", ".join(f"{statistics.mean(column):.1f}" for column in zip(*rows, strict=True))
            print(f"{metric} of {group} (mean of {len(rows)}) by quarter: {means}")
    sys.exit(1 if growth_count else 0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    sample = commands.add_parser("sample", help="print one JSON line for each process and interval, until killed")
    sample.add_argument("--interval", type=float, default=10, help="in seconds")
    sample.add_argument("executables", nargs="+", type=Path, help="farlink and the ranks' program")
    sample.set_defaults(run=sample_processes)
    report = commands.add_parser("report", help="judge the processes that lived for half of the run; exit 1 on growth")
    report.add_argument("files", nargs="+", type=Path)
    report.set_defaults(run=report_growth)
    arguments = parser.parse_args()
    arguments.run(arguments)


if __name__ == "__main__":
    main()
