"""Builds the interpreter for an MPI library, and runs programs in it natively or across two sites."""

import json
import os
import shlex
import signal
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path

from checker import check_traces
from generator import Job
from program import Program, Record, Violation

SOURCE_DIRECTORY = Path(__file__).resolve().parent
MODES = ("native", "sites", "faults")

OPEN_MPI_OPTIONS = "--allow-run-as-root --oversubscribe --bind-to none --mca mpi_yield_when_idle 1"
OFI_OPTIONS = "--mca pml cm --mca mtl ofi --mca mtl_ofi_provider_include 'tcp;ofi_rxm' -x FI_TCP_IFACE=lo"
UCX_OPTIONS = "--mca pml ucx --mca pml_ucx_tls any --mca pml_ucx_devices any -x UCX_TLS=self,sm"
MPI_4_FEATURES = {"isendrecv", "persistent_collectives"}
# By the suffix of a library's tools, which a transport may follow: the options of its launcher, and the features that it
# lacks.
LIBRARIES = {
    "openmpi": (f"{OPEN_MPI_OPTIONS} --mca btl self,vader --mca pml ob1", MPI_4_FEATURES),
    # Without Farlink, this transport's probes leave the cancelled flag undefined, its matched receives lose
    # non-contiguous data, programs with persistent requests get wrong data, and a truncated receive hangs.
    "openmpi-ofi": (
        f"{OPEN_MPI_OPTIONS} {OFI_OPTIONS}",
        MPI_4_FEATURES | {"probes", "matched_probes", "persistent_requests", "errors"},
    ),
    "openmpi-ucx": (f"{OPEN_MPI_OPTIONS} {UCX_OPTIONS}", MPI_4_FEATURES),
    "openmpi5": (f"{OPEN_MPI_OPTIONS} --mca pml ob1", set()),
    "mpich": ("", set()),
    "mpich5": ("", set()),
    "intel": ("-genv I_MPI_THREAD_YIELD 3 -genv I_MPI_THREAD_SLEEP 1 -genv I_MPI_SPIN_COUNT 1", {"f08"}),
}

# Each fault heals, so no program may notice it.
FAULTS = [
    "action = 'restart'\nrelay = 'any'\nperiod = '700ms'\nrandom_delay = '600ms'",
    "action = 'pause'\nrelay = 'any'\nduration = '100ms'\nperiod = '2300ms'\nrandom_delay = '2s'",
    "action = 'cut'\nfrom = 'ocean'\nto = 'atmosphere'\nduration = '30ms'\nperiod = '3100ms'\nrandom_delay = '3s'",
]


def remove_transport(library: str) -> str:
    return library.partition("-")[0]


@dataclass(frozen=True)
class Launcher:
    library: str
    farlink: Path
    interpreter: Path
    # For each program, in seconds.
    timeout: int

    def build_interpreter(self) -> None:
        directory = self.interpreter.parent
        directory.mkdir()
        sources = [SOURCE_DIRECTORY / name for name in ("interpreter.c", "arguments.c")]
        subprocess.run(
            [f"mpicc.{remove_transport(self.library)}", "-O2", "-g", "-c", *sources], cwd=directory, check=True
        )
        objects = [SOURCE_DIRECTORY / "sentinels.f90", "interpreter.o", "arguments.o"]
        # The interpreter finds the Fortran bindings with dlsym, so the linker must keep their libraries.
        command = [
            f"mpifort.{remove_transport(self.library)}",
            "-w",
            "-pthread",
            "-rdynamic",
            "-Wl,--no-as-needed",
            "-o",
            self.interpreter,
            *objects,
        ]
        subprocess.run(command, cwd=directory, check=True)

    def build_command(self, job: Job, mode: str, seed: int, directory: Path, program_count: int) -> list[str]:
        mpirun = f"mpirun.{remove_transport(self.library)} {LIBRARIES[self.library][0]} -np"
        program = [str(self.interpreter), "multiple" if job.has_threads else "single", str(self.timeout)]
        # The interpreter's own timeout ends a program that hangs. This one is for the start and the exit, so it must
        # exceed the time of all programs: up to 4 s each with faults on a busy machine.
        timeout = f"{60 + self.timeout + 15 * program_count}s"
        if mode == "native":
            return [
                "timeout",
                "--foreground",
                "--kill-after=5s",
                timeout,
                *shlex.split(mpirun),
                str(job.rank_count),
                *program,
            ]
        scenario = f"seed = {seed}\nfailure_timeout = '1m'\n"
        scenario += "send_buffer = '1 MiB'\nreceive_buffer = '1 MiB'\n" * job.has_small_buffers
        scenario += "[link]\nrate = '10 Gbps'\nround_trip = '100us'\nqueue = '5ms'\n"
        for name, size in zip(("ocean", "atmosphere"), job.site_sizes, strict=True):
            scenario += f"[[site]]\nname = '{name}'\nranks = {size}\n"
        scenario += "".join(f"[[fault]]\n{fault}\nrepeat = 500\n" for fault in FAULTS if mode == "faults")
        (directory / "scenario.toml").write_text(scenario)
        options = ["--timeout", timeout, "--launcher", mpirun + " {ranks}"]
        return [str(self.farlink), "run", "scenario.toml", *options, "--", *program]

    def launch_programs(self, job: Job, mode: str, seed: int, programs: list[Program]) -> list[list[Violation]]:
        """Returns the violations of each program, up to the first that ends the job."""
        ranks = range(job.rank_count)
        programs = programs[: next((index + 1 for index, item in enumerate(programs) if item.has_finalize), None)]
        defaults = {"FARLINK_NATIVE_CHANNEL": "all" if job.has_native_channel else "on"}
        with tempfile.TemporaryDirectory(dir=self.interpreter.parent) as name:
            directory = Path(name)
            for rank in ranks:
                (directory / f"{rank}.calls").write_text("".join(program.format_calls(rank) for program in programs))
            process = subprocess.run(
                self.build_command(job, mode, seed, directory, len(programs)),
                cwd=directory,
                # With MALLOC_PERTURB_, glibc overwrites freed memory.
                env=defaults | os.environ | {"TMPDIR": name, "MALLOC_PERTURB_": "165"},
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                text=True,
                errors="replace",
                check=False,
            )
            paths = [directory / f"{rank}.trace" for rank in ranks]
            if not all(path.exists() for path in paths):
                raise RuntimeError(f"{shlex.join(process.args)} did not start every rank:\n{process.stdout}")
            lines = [path.read_text().splitlines() for path in paths]
        traces = [[line for line in rank_lines if line.endswith("null]")] for rank_lines in lines]
        violations = [
            check_traces(program, [json.loads(line)[:-1] for line in program_lines], mode == "native")
            for program, *program_lines in zip(programs, *traces, strict=False)
        ]
        if len(violations) < len(programs):
            index = len(violations)
            reports = [[json.loads(line) for line in rank_lines if line.startswith('{"signal')] for rank_lines in lines]
            violations.append([describe_exit(programs[index], reports, process.stdout)])
        elif process.returncode:
            violations[-1].append(Violation("failure after the last program", process.stdout[-3000:]))
        return violations

    def run_programs(self, job: Job, mode: str, seed: int, programs: list[Program]) -> list[list[Violation]]:
        """Returns the violations of each program. After a finalize, a crash or a hang, a new launch runs the rest."""
        violations: list[list[Violation]] = []
        while len(violations) < len(programs):
            violations += self.launch_programs(job, mode, seed, programs[len(violations) :])
        return violations


def describe_exit(program: Program, reports: list[list[Record]], output: str) -> Violation:
    """`reports` has the signal and the line of each thread of each rank that could report them."""
    positions = [
        f"{signal.Signals(report['signal']).name} at {calls[report['line']]}"
        for calls, rank_reports in zip(program.calls, reports, strict=True)
        for report in rank_reports
    ]
    signals = {position.split()[0] for position in positions}
    is_hang = "SIGALRM" in signals and signals <= {"SIGALRM", "SIGTERM"}
    return Violation(
        "hang" if is_hang else "crash or abort", "\n".join([*positions, output[: 600 if is_hang else 3000]])
    )
