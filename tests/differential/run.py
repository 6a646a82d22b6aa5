#!/usr/bin/env python3
"""Runs generated MPI programs natively and across two sites, and checks each result against the MPI standard.

Exits 1 if a program has a violation across sites that it does not have natively. See README.md.
"""

import argparse
import os
import sys
import tempfile
import textwrap
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from concurrent.futures import Executor, ProcessPoolExecutor
from dataclasses import dataclass, replace
from functools import partial
from itertools import groupby
from pathlib import Path

from generator import BATCH_SIZE, Plan, create_plan, generate_program, get_job
from launcher import LIBRARIES, MODES, SOURCE_DIRECTORY, Launcher, remove_transport
from native_defects import NATIVE_DEFECTS
from program import Violation
from shrinker import shrink_plan

TARGET_DIRECTORY = SOURCE_DIRECTORY.parents[1] / "target"
# A violation across sites is the library's own if one of this many native runs has it too.
NATIVE_REPEAT_COUNT = 100


@dataclass
class Finding:
    plan: Plan
    mode: str
    violation: Violation
    is_native_defect: bool


# The findings, and the number of programs that avoid each known defect.
BatchResult = tuple[list[Finding], Counter[str]]


def format_finding(library: str, finding: Finding) -> str:
    violation = finding.violation
    text = f"{library}, seed {finding.plan.seed}, mode {finding.mode}: {violation.kind}: {violation.detail}"
    return textwrap.shorten(text, 2000)


def run_batch(launcher: Launcher, modes: list[str], plans: list[Plan]) -> BatchResult:
    seed = plans[0].seed
    job, programs = get_job(seed), [generate_program(plan) for plan in plans]
    native_kinds: dict[Plan, set[str]] = defaultdict(set)
    findings = []
    for mode in modes:
        start = time.monotonic()
        outcomes = launcher.run_programs(job, mode, seed, programs)
        seconds = time.monotonic() - start
        print(
            f"{launcher.library}: ran {len(plans)} from seed {seed} in mode {mode} in {seconds:.0f} s", file=sys.stderr
        )
        for plan, program, violations in zip(plans, programs, outcomes, strict=True):
            first_by_kind = {violation.kind: violation for violation in reversed(violations)}
            if mode == "native":
                native_kinds[plan].update(first_by_kind)
            elif first_by_kind.keys() - native_kinds[plan]:
                repeats = launcher.launch_programs(job, "native", seed, [program] * NATIVE_REPEAT_COUNT)
                native_kinds[plan].update(violation.kind for repeat in repeats for violation in repeat)
            for kind, violation in first_by_kind.items():
                findings.append(Finding(plan, mode, violation, kind in native_kinds[plan]))
                if mode == "native" or kind not in native_kinds[plan]:
                    print(format_finding(launcher.library, findings[-1]), file=sys.stderr)
    return findings, Counter(name for program in programs for name in program.avoided_defects)


def report_findings(launcher: Launcher, findings: list[Finding], arguments: argparse.Namespace) -> None:
    """Prints each kind of violation with its seeds, and its smallest example."""
    groups: dict[tuple[bool, str], list[Finding]] = defaultdict(list)
    for finding in findings:
        groups[finding.is_native_defect, finding.violation.kind].append(finding)
    for (is_native_defect, kind), group in sorted(groups.items()):
        seeds = sorted({finding.plan.seed for finding in group})
        counts = ", ".join(f"{count} in mode {mode}" for mode, count in Counter(item.mode for item in group).items())
        print(f"\n{'Native defect' if is_native_defect else 'FAILURE'} under {launcher.library}: {kind} ({counts})")
        print(f"  Seeds: {' '.join(map(str, seeds[:20]))}{' ...' * (len(seeds) > 20)}")
        example = min(group, key=lambda finding: (MODES.index(finding.mode), len(finding.plan.steps)))
        print(textwrap.indent(f"Seed {example.plan.seed}: {example.violation.detail}", "  "), flush=True)
        plan = example.plan
        if arguments.shrink and (not is_native_defect or arguments.modes == ["native"]):
            plan = shrink_plan(launcher, plan, example.mode, kind, arguments.shrink)
        options = f"--mpi {launcher.library} --modes {example.mode} {plan.format_options()}"
        options += " --keep-defects " * bool(arguments.keep_defects) + " ".join(arguments.keep_defects)
        print(f"  Rerun: {sys.argv[0]} {options} --repeat 20", flush=True)


def start_library(
    library: str, directory: Path, pool: Executor, arguments: argparse.Namespace
) -> Callable[[], list[str]]:
    """Submits the batches of `library` to `pool`. Returns a function that waits for them and prints the report."""
    launcher = Launcher(library, arguments.farlink.resolve(), directory / library / "interpreter", arguments.timeout)
    launcher.build_interpreter()
    plans = list_plans(library, arguments)
    batches = [list(batch) * arguments.repeat for _, batch in groupby(plans, lambda plan: plan.seed // BATCH_SIZE)]
    results = pool.map(partial(run_batch, launcher, arguments.modes), batches)
    return lambda: report_library(launcher, len(plans), list(results), arguments)


def report_library(
    launcher: Launcher, program_count: int, results: list[BatchResult], arguments: argparse.Namespace
) -> list[str]:
    """Returns a description of each failure."""
    library = launcher.library
    findings = [finding for batch_findings, _ in results for finding in batch_findings]
    report_findings(launcher, findings, arguments)
    print()
    for name, count in sum((counts for _, counts in results), Counter()).most_common():
        print(f"{count} programs avoid the native defect {name} of {library}: {NATIVE_DEFECTS[name].symptom}")
    failed = {finding.plan for finding in findings if not finding.is_native_defect}
    shared = {finding.plan for finding in findings if finding.mode != "native"} - failed
    native = {finding.plan for finding in findings if finding.is_native_defect}
    summary = f"{library}: {program_count} programs."
    if "native" in arguments.modes:
        summary += f" Natively, {len(native)} showed a defect."
    if modes := " and ".join(mode for mode in arguments.modes if mode != "native"):
        summary += f" In mode {modes}, {program_count - len(failed) - len(shared)} passed, {len(failed)} failed"
        summary += f", and {len(shared)} showed only a defect of the native library."
    print(summary, flush=True)
    return [format_finding(library, finding) for finding in findings if not finding.is_native_defect]


def list_plans(library: str, arguments: argparse.Namespace) -> list[Plan]:
    seeds = range(arguments.seed, arguments.seed + arguments.count * arguments.stride, arguments.stride)
    names = {library, remove_transport(library)}
    defects = {name for name, defect in NATIVE_DEFECTS.items() if names.intersection(defect.libraries)}
    known_defects = frozenset(defects.difference(arguments.keep_defects))
    plans = [create_plan(seed, frozenset(LIBRARIES[library][1]), known_defects) for seed in seeds]
    if arguments.steps is not None:
        plans = [replace(plan, steps=tuple(map(int, arguments.steps))) for plan in plans]
    if arguments.features is not None:
        plans = [replace(plan, features=frozenset(arguments.features)) for plan in plans]
    return plans


def split_list(text: str) -> list[str]:
    return text.split(",") if text else []


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--mpi", nargs="+", choices=LIBRARIES, default=list(LIBRARIES), help="the libraries to test")
    add("--modes", nargs="+", choices=MODES, default=list(MODES), help="the ways to run each program")
    add("--farlink", type=Path, default=TARGET_DIRECTORY / "debug/farlink", help="the executable to test")
    add("--seed", type=int, default=0, help="the first seed")
    add("--count", type=int, default=1, help="the number of programs")
    add("--stride", type=int, default=1, help=f"the step between seeds; {BATCH_SIZE} consecutive seeds share a job")
    add("--steps", type=split_list, help="run only these steps, such as 0,3")
    add("--features", type=split_list, help="replace the seed's features")
    add("--keep-defects", nargs="+", choices=NATIVE_DEFECTS, default=[], metavar="NAME", help="see native_defects.py")
    add("--repeat", type=int, default=1, help="the number of runs of each program")
    add("--shrink", type=int, default=5, help="the runs of each candidate while shrinking; 0 disables shrinking")
    add("--jobs", type=int, default=1, help="concurrent launches, each of 3 to 5 polling ranks")
    add("--timeout", type=int, default=30, help="the seconds after which a program has hung")
    add("--print", action="store_true", help="print each rank's calls instead of running them")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    if arguments.print:
        for plan in list_plans(arguments.mpi[0], arguments):
            program, job = generate_program(plan), get_job(plan.seed)
            for rank in range(job.rank_count):
                print(f"# Seed {plan.seed}, rank {rank}, {job}\n{program.format_calls(rank)}")
        return 0
    libraries = Path(os.environ.get("FARLINK_MPI_LIBRARIES", TARGET_DIRECTORY / "mpi-libraries")).resolve()
    os.environ["PATH"] += f":{libraries / 'bin'}"
    # All libraries share the pool, so that a native hang, which lasts until the timeout, delays only one worker.
    with tempfile.TemporaryDirectory() as directory, ProcessPoolExecutor(arguments.jobs) as pool:
        reports = [start_library(library, Path(directory), pool, arguments) for library in arguments.mpi]
        failures = [failure for print_report in reports for failure in print_report()]
    # Last, so that the end of a truncated log names them.
    for failure in failures:
        print(f"\nFAILURE under {failure}")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
