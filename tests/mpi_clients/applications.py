"""Real applications, whose results across two sites must equal those of a native run."""

from __future__ import annotations

import gzip
import math
import os
import re
import shutil
import statistics
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from launch import SITES, Launcher, Outcome, require, run_tool

OASIS_SOURCE = Path("/usr/share/doc/liboasis3-doc/examples/tutorial")
OASIS_OUTPUTS = {"ocean": "FRECVOCN_model1_03.nc", "atmosphere": "FRECVATM_model2_01.nc"}
OASIS_WEIGHTS = "rmp_lmdz_to_torc_BILINEAR.nc"
# The tutorial is lengthened by this factor, so that a relay can die in mid-run.
OASIS_LENGTH_FACTOR = 100
NETPIPE_OPTIONS = "-p 0 -n 400 -l 1 -u 1048576"
NETPIPE_JOBS = ("native", "farlink")
NETPIPE_RUN_COUNT = 11
NO_YIELD = {"OMPI_MCA_mpi_yield_when_idle": "0"}
# A shell expression that gives the two ranks of a site a processor each.
RANK_PROCESSOR = f"$(({max(os.sched_getaffinity(0))} - ${{OMPI_COMM_WORLD_RANK:-$PMI_RANK}} % 2))"
# The first kill repeats, so that one hits the coupled traffic however long the setup takes. The second is permanent.
RELAY_KILLS = """
[[fault]]
action = 'kill'
relay = 'ocean-1'
at = '3s'
duration = '2s'
period = '5s'
repeat = 120

[[fault]]
action = 'kill'
relay = 'atmosphere-1'
at = '8s'
"""


def create_directory(path: Path) -> Path:
    shutil.rmtree(path, ignore_errors=True)
    path.mkdir(parents=True)
    return path


def require_success(outcome: Outcome) -> Outcome:
    require(outcome.has_succeeded, f"the run {'timed out' if outcome.has_timed_out else 'failed'}:\n{outcome.output}")
    return outcome


def require_kill_in_traffic(outcome: Outcome) -> None:
    """Checks that ocean-1 forwarded data in the second before one of its kills, and ocean-2 while ocean-1 was dead.

    Also checks that the job went on after the permanent kill of atmosphere-1.
    """
    samples = {relay["name"]: relay["samples"] for relay in outcome.report["measurements"]["relays"]}

    def get_seconds(duration: dict[str, int]) -> float:
        return duration["secs"] + duration["nanos"] / 1e9

    def has_forwarded(name: str, start: float, end: float) -> bool:
        selected = [sample for sample in samples[name] if start <= get_seconds(sample["time"]) <= end]
        # Both counters omit fields of up to 8 KiB, which take the control lane, so one direction can have no bytes.
        keys = ("forwarded_bytes", "inbound_bytes")
        return bool(selected) and any(selected[-1][key] - selected[0][key] > 10_000 for key in keys)

    # Only the kills of ocean-1 have an end.
    outages = [
        (get_seconds(item["begin"]), get_seconds(item["end"])) for item in outcome.report["faults"] if item["end"]
    ]
    has_hit_traffic = any(
        has_forwarded("ocean-1", begin - 1, begin) and has_forwarded("ocean-2", begin + 0.5, end)
        for begin, end in outages
    )
    require(has_hit_traffic, f"the relays forwarded no data around any outage of ocean-1: {outages}")
    kill_times = [get_seconds(item["begin"]) for item in outcome.report["faults"] if not item["end"]]
    has_survived = bool(kill_times) and has_forwarded("atmosphere-2", min(kill_times) + 0.5, math.inf)
    require(has_survived, f"atmosphere-2 forwarded no data after the permanent kill of atmosphere-1 at {kill_times}")


def build_oasis(directory: Path) -> None:
    for path in [*OASIS_SOURCE.glob("*.F90*"), *OASIS_SOURCE.glob("data_oasis3/*")]:
        data = path.read_bytes()
        (directory / path.name.removesuffix(".gz")).write_bytes(gzip.decompress(data) if path.suffix == ".gz" else data)

    def lengthen_run(source: str, target: str, prefix: str) -> None:
        text = (directory / source).read_text(encoding="latin-1")
        text, count = re.subn(
            rf"({prefix})(\d+)", lambda match: f"{match[1]}{int(match[2]) * OASIS_LENGTH_FACTOR}", text
        )
        require(count == 1, f"{source} has {count} matches of {prefix}")
        (directory / target).write_text(text, encoding="latin-1")

    lengthen_run("namcouple_TP", "namcouple", r"\n \$RUNTIME\n(?:#.*\n)* *")
    for site, model in zip(SITES, ("model1", "model2"), strict=True):
        lengthen_run(f"{model}.F90_TP", f"{model}.F90", "il_nb_time_steps = ")
        command = f"""mpifort.openmpi -O2 -ffree-line-length-none -DDECOMP_APPLE -DUSE_DOUBLE_PRECISION -o {site}
            -I/usr/include -I/usr/include/psmile.MPI1 -I/usr/include/mct
            routine_hdlerr.F90 read_dimgrid.F90 read_grid.F90 decomp_def.F90 function_sent.F90 {model}.F90
            -l:libpsmile.MPI1.a -lmct -lmpeu -l:libscrip.a -lnetcdff -lnetcdf"""
        run_tool(command.split(), directory)


def check_oasis(launcher: Launcher, directory: Path) -> str:
    template = create_directory(directory / "oasis") / "template"
    build_oasis(create_directory(template))
    native = shutil.copytree(template, template.with_name("native"))
    require_success(launcher.run_natively([(2, [f"./{site}"]) for site in SITES], native, 600))
    # The atmosphere would compute these weights from grid files that both models write.
    shutil.copy(native / OASIS_WEIGHTS, template)
    for name, faults in (("plain", ""), ("relay-kill", RELAY_KILLS)):
        run = template.with_name(name)
        for site in SITES:
            shutil.copytree(template, run / site)
        outcome = launcher.run_across_sites(
            (2, 2), ["./{site}"], run, 600, site_directory="{site}", round_trip="45ms", faults=faults
        )
        require_success(outcome)
        for number, (site, output) in enumerate(OASIS_OUTPUTS.items(), 1):
            # OASIS aborts with exit status 0.
            require("SUCCESSFUL RUN" in (run / site / f"debug.0{number}.000000").read_text(), f"{name}: {site} aborted")
            require((run / site / output).read_bytes() == (native / output).read_bytes(), f"{name}: {output} differs")
        if faults:
            require_kill_in_traffic(outcome)
    check_oasis_restart(launcher, template, native)
    return "the received fields equal the native run's, also across a relay kill, and after a restart by `launch`"


def check_oasis_restart(launcher: Launcher, template: Path, first_segment: Path) -> None:
    """A rank dies in the second of two segments. `first_segment` has the results of a native run of `template`."""
    second_segment = shutil.copytree(
        first_segment, template.with_name("native-2"), ignore=shutil.ignore_patterns("FRECV*.nc", "FSEND*.nc")
    )
    require_success(launcher.run_natively([(2, [f"./{site}"]) for site in SITES], second_segment, 600))
    run = template.with_name("restart")
    for site in SITES:
        shutil.copytree(template, run / site / "segments/0")
    outcomes = launcher.run_campaign(Path(__file__).resolve().with_name("oasis_segments.sh"), "ls segments", run, 600)
    for (site, output), outcome in zip(OASIS_OUTPUTS.items(), outcomes, strict=True):
        checkpoints = [attempt["checkpoint"] for attempt in require_success(outcome).report["attempts"]]
        require(checkpoints == [0, 1], f"restart: {site} started from the checkpoints {checkpoints}")
        expected = (second_segment / output).read_bytes()
        require(expected != (first_segment / output).read_bytes(), f"{output} does not depend on the restart files")
        require((run / site / "segments/2" / output).read_bytes() == expected, f"restart: {output} differs")


def check_yac(launcher: Launcher, directory: Path, python: Path) -> str:
    def read_hashes(run: Path) -> dict[str, str]:
        return {path.name: path.read_text() for path in run.rglob("*.hash")}

    program = [str(python), str(Path(__file__).resolve().with_name("yac_pair.py"))]
    native = create_directory(directory / "yac/native")
    require_success(launcher.run_natively([(2, [*program, site]) for site in SITES], native, 600))
    require(len(read_hashes(native)) == 4, "the native run did not write four hashes")
    for name, faults in (("plain", ""), ("relay-kill", RELAY_KILLS)):
        run = native.with_name(name)
        for site in SITES:
            create_directory(run / site)
        outcome = launcher.run_across_sites(
            (2, 2), [*program, "{site}"], run, 600, site_directory="{site}", round_trip="20ms", faults=faults
        )
        require_success(outcome)
        require(read_hashes(run) == read_hashes(native), f"{name}: the received fields differ")
        if faults:
            require_kill_in_traffic(outcome)
    return "the received fields equal the native run's, also across a relay kill"


def check_hpcc(launcher: Launcher, directory: Path) -> str:
    run = create_directory(directory / "hpcc")
    shutil.copy("/usr/share/doc/hpcc/examples/_hpccinf.txt", run / "hpccinf.txt")
    require_success(launcher.run_across_sites((2, 2), ["hpcc"], run, 900))
    lines = (run / "hpccoutf.txt").read_text().splitlines()
    require(
        {"Success=1", "CommWorldProcs=4"} <= set(lines), f"{run / 'hpccoutf.txt'} does not report success on 4 ranks"
    )
    return "Success=1"


def check_lammps(launcher: Launcher, directory: Path) -> str:
    def read_rows(outcome: Outcome) -> list[list[float]]:
        rows = re.findall(r"^ *\d+(?: +-?[\d.]+){5} *$", require_success(outcome).output, re.MULTILINE)
        return [[float(value) for value in row.split()] for row in rows]

    run, program = (
        create_directory(directory / "lammps"),
        ["lmp", "-log", "none", "-in", "/usr/share/lammps/examples/melt/in.melt"],
    )
    expected = read_rows(launcher.run_natively([(4, program)], run, 600))
    actual = read_rows(launcher.run_across_sites((2, 2), program, run, 600))
    require(len(expected) == 6 and actual == expected, f"expected the rows {expected}, got {actual}")
    return "all 6 thermodynamic rows equal the native run's"


def run_netpipe_jobs(launcher: Launcher, run: Path, library: str, first_job: str) -> dict[int, tuple[float, float]]:
    """Runs a native and a Farlink job that alternate. Returns the one-way time in ns of both, for each size."""
    executable = {"openmpi": "NPopenmpi", "mpich": "NPmpich2"}[launcher.implementation]

    def run_job(job: str, other_job: str) -> dict[int, float]:
        variables = f'OWN_JOB={job} OTHER_JOB={other_job} IS_SECOND_JOB={int(job != first_job)} LD_PRELOAD="$PWD/{library}.so $LD_PRELOAD"'
        program = ["sh", "-c", f"{variables} exec taskset -c {RANK_PROCESSOR} {executable} {NETPIPE_OPTIONS} -o {job}"]
        if job == "native":
            require_success(launcher.run_natively([(3, program)], run, 600))
        else:
            require_success(launcher.run_on_loopback((2, 1), program, run, 600))
        rows = map(str.split, (run / job).read_text().splitlines())
        return {
            int(size): int(size) * 8e9 / 2**20 / float(mebibits_per_second) for size, mebibits_per_second, _ in rows
        }

    with ThreadPoolExecutor() as executor:
        native, interposed = executor.map(run_job, NETPIPE_JOBS, reversed(NETPIPE_JOBS))
    return {size: (native[size], interposed[size]) for size in native}


def measure_netpipe(launcher: Launcher, directory: Path, pattern: str) -> str:
    """Times ranks 0 and 1 of one site, on a world that spans sites and on a site-local communicator."""
    run = create_directory(directory / "netpipe")
    for job in NETPIPE_JOBS:
        for rank in range(2):
            os.mkfifo(run / f"{job}-{rank}.fifo")
    shim = Path(__file__).resolve().with_name("netpipe_shim.c")
    launcher = replace(launcher, environment=NO_YIELD)
    summary = f"one-way time in ns, median (range) of {NETPIPE_RUN_COUNT} runs"
    for library, flags in (("world", []), ("local", ["-DSITE_LOCAL"])):
        if not re.search(pattern, library):
            continue
        compiler = [f"mpicc.{launcher.implementation}", "-O2", "-shared", "-fPIC"]
        run_tool([*compiler, *flags, "-o", f"{library}.so", shim], run)
        times: dict[int, list[tuple[float, float]]] = defaultdict(list)
        for index in range(NETPIPE_RUN_COUNT):
            for size, pair in run_netpipe_jobs(launcher, run, library, NETPIPE_JOBS[index % 2]).items():
                times[size].append(pair)
        for size, pairs in times.items():
            native = statistics.median(native for native, _ in pairs)
            differences = [interposed - native for native, interposed in pairs]
            added = statistics.median(differences)
            summary += f"\n  {library}, {size} bytes: native {native:.0f}, added {added:.0f} = {added / native:.1%}"
            summary += f" ({min(differences):.0f} to {max(differences):.0f})"
    return summary


def compile_benchmark(launcher: Launcher, directory: Path, name: str) -> Path:
    """Returns the new directory that has the executable `name`."""
    run = create_directory(directory / name)
    source = Path(__file__).resolve().with_name(f"{name}.c")
    run_tool([f"mpicc.{launcher.implementation}", "-O2", "-o", name, source], run)
    return run


def measure_overhead(launcher: Launcher, directory: Path) -> str:
    run = compile_benchmark(launcher, directory, "overhead")
    launcher = replace(launcher, environment=NO_YIELD)
    program = ["sh", "-c", f"exec taskset -c {RANK_PROCESSOR} ./overhead"]
    outputs = [require_success(launcher.run_on_loopback((2, 1), program, run, 600)).output for _ in range(3)]
    return "one-way time in ns of 3 runs\n  " + "\n  ".join(sorted(re.findall("median: (.*)", "".join(outputs))))


def measure_operations(launcher: Launcher, directory: Path) -> str:
    run, program = compile_benchmark(launcher, directory, "operations"), ["./operations"]
    launcher = replace(launcher, environment=NO_YIELD)
    outcomes = (launcher.run_natively([(4, program)], run, 120), launcher.run_on_loopback((2, 2), program, run, 120))
    native, interposed = (dict(re.findall("median: (.*): (.*)", require_success(each).output)) for each in outcomes)
    return "ns, native / Farlink" + "".join(
        f"\n  {name}: {native[name]} / {interposed[name]}" for name in sorted(native)
    )


def measure_waits(launcher: Launcher, directory: Path) -> str:
    """Runs 15 ranks a processor at each site: 480 + 480 on 32 processors."""
    run, rank_count = compile_benchmark(launcher, directory, "waits"), 15 * len(os.sched_getaffinity(0))
    output = require_success(launcher.run_on_loopback((rank_count, rank_count), ["./waits"], run, 300)).output
    return "\n  ".join([f"{rank_count} + {rank_count} ranks", *re.findall("wait: (.*)", output)])
