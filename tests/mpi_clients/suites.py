"""The MPICH and mpi4py test suites. Every test that passes natively must pass across sites or be refused by name."""

from __future__ import annotations

import json
import os
import re
import shutil
import tarfile
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from pathlib import Path

from launch import Launcher, Outcome, require, run_tool

MPI4PY_VERSION = "4.1.2"
RANK_LIMIT = 4
C_DIRECTORIES = ("attr", "comm", "group", "pt2pt", "coll", "datatype", "topo")
FORTRAN_DIRECTORIES = tuple(
    f"{language}/{name}"
    for language in ("f77", "f90", "f08")
    for name in ("attr", "coll", "comm", "datatype", "pt2pt", "topo")
)
QUICK_DIRECTORIES = ("attr", "group", "topo", "f90/pt2pt")
QUICK_MODULES = (
    "test_p2p_buf",
    "test_p2p_obj",
    "test_cco_buf",
    "test_comm",
    "test_attributes",
    "test_group",
    "test_pack",
)
# A refused connection aborts the job, so each of these tests runs by itself.
CONNECTION_TESTS = tuple(
    f"test_dynproc.TestDPM.test{name}" for name in ("AcceptConnect", "ConnectAccept", "Join", "NamePublishing")
)
# The other spawn tests use MPI_COMM_SELF, and so only the native library. They hang at random under Open MPI 4.1.4, also
# without Farlink, and Debian's MPICH cannot spawn.
SPAWN_CLASSES = tuple(
    f"test_spawn.TestSpawn{name}" for name in ("SingleWorld", "SingleWorldMany", "MultipleWorld", "MultipleWorldMany")
)
MODULE_PARTS = {"test_dynproc": CONNECTION_TESTS, "test_spawn": SPAWN_CLASSES}
# In seconds.
NATIVE_TIMEOUT = 120
SLOW_CASE_TIME = 40
REFUSAL = re.compile(r"(MPIX?_\w+)(?: failed)?: not supported")


@dataclass
class Case:
    name: str
    rank_count: int
    program: list[str]
    directory: Path
    environment: dict[str, str] = field(default_factory=dict)


@dataclass
class Options:
    is_quick: bool
    job_count: int
    # A regular expression that selects cases by name.
    pattern: str
    # The seconds that a case may take across sites.
    timeout: float


def compare_runs(
    launcher: Launcher,
    cases: Sequence[Case],
    list_passes: Callable[[Outcome], set[str]],
    is_refused: Callable[[Outcome, str], bool],
    output_directory: Path,
    options: Options,
) -> str:
    """Runs each case natively, or reads that result from an earlier call, and then across two sites."""

    def run_case(case: Case) -> Counter[str]:
        case_launcher = replace(launcher, environment={**launcher.environment, **case.environment})
        log = output_directory / re.sub(r"[^\w=-]+", "_", case.name)[:200]
        if not log.with_suffix(".json").exists():
            native = case_launcher.run_natively([(case.rank_count, case.program)], case.directory, NATIVE_TIMEOUT)
            log.with_suffix(".json").write_text(json.dumps([native.seconds, sorted(list_passes(native))]))
        native_seconds, expected = json.loads(log.with_suffix(".json").read_text())
        if not expected:
            return Counter(["cases without a native pass"])
        rank_counts = ((case.rank_count + 1) // 2, case.rank_count // 2)
        outcome = case_launcher.run_on_loopback(rank_counts, case.program, case.directory, options.timeout)
        log.with_suffix(".log").write_text(outcome.output)
        if outcome.seconds > SLOW_CASE_TIME:
            print(f"  slow: {case.name}: {outcome.seconds:.0f} s, natively {native_seconds:.0f} s", flush=True)
        passes = list_passes(outcome)

        def classify_test(test: str) -> str:
            if outcome.has_timed_out:
                return "hung"
            return "passed" if test in passes else "refused" if is_refused(outcome, test) else "failed"

        counts = Counter(map(classify_test, expected))
        for case_result in counts.keys() - {"passed"}:
            calls = " ".join(sorted(set(REFUSAL.findall(outcome.output))))
            detail = calls if case_result == "refused" else log.with_suffix(".log")
            print(f"  {case_result}: {case.name} ({counts[case_result]}) {detail}", flush=True)
        return counts

    output_directory.mkdir(exist_ok=True)
    with ThreadPoolExecutor(options.job_count) as executor:
        totals = sum(
            executor.map(run_case, [case for case in cases if re.search(options.pattern, case.name)]), Counter[str]()
        )
    summary = ", ".join(f"{count} {name}" for name, count in totals.most_common())
    require(totals["passed"] and not totals["failed"] and not totals["hung"], summary)
    return summary


def download_mpich_source(directory: Path) -> Path:
    """Fetches Debian's source package from the system's own repositories, without changing their configuration."""
    target = directory / "mpich-source"
    if not list(target.glob("mpich-*/test")):
        (target / "lists/partial").mkdir(parents=True, exist_ok=True)
        listing = run_tool(
            ["apt-get", "indextargets", "--format", "deb-src $(REPO_URI) $(RELEASE) main", "Origin: Debian"], target
        )
        (target / "sources.list").write_text("\n".join(sorted(set(listing.splitlines()))) + "\n")
        settings = ["Etc::sourcelist=sources.list", "Etc::sourceparts=none", "State::lists=lists", "Cache=."]
        apt = ["apt-get", *(f"-oDir::{setting.replace('=', f'={target}/')}" for setting in settings)]
        run_tool([*apt, "update"], target)
        run_tool([*apt, "source", "mpich"], target)
    return next(target.glob("mpich-*/test")).parent


def build_mpich_suite(implementation: str, directory: Path, subdirectories: Sequence[str]) -> Path:
    suite = directory / f"mpich-suite-{implementation}"
    if not (suite / "Makefile").exists():
        shutil.copytree(download_mpich_source(directory) / "test/mpi", suite, dirs_exist_ok=True)
        tools = {"MPICC": "mpicc", "MPICXX": "mpicxx", "MPIEXEC": "mpiexec", "MPIF77": "mpifort", "MPIFC": "mpifort"}
        options = """CPPFLAGS=-DOMPI_OMIT_MPI1_COMPAT_DECLS=0 FFLAGS=-fallow-argument-mismatch FCFLAGS=-fallow-argument-mismatch
            --enable-strictmpi --disable-cxx --disable-spawn --disable-rma --disable-maintainer-mode"""
        run_tool(
            ["./configure", *(f"{name}={tool}.{implementation}" for name, tool in tools.items()), *options.split()],
            suite,
        )
    # Outside MPICH's own build, configure omits the support library of the mpi_f08 tests.
    run_tool([f"mpifort.{implementation}", "-c", "mtest_f08.f90"], suite / "util")
    targets = [f"{name} LDADD=../../util/mtest_f08.o" if name.startswith("f08") else name for name in subdirectories]
    for target in ("dtpools", "util", *targets):
        # Some tests do not compile under Open MPI. They then do not pass natively.
        run_tool(["sh", "-c", f"make -k -j{min(os.cpu_count() or 1, 8)} -C {target} || true"], suite)
    return suite


def check_mpich_suite(launcher: Launcher, directory: Path, options: Options) -> str:
    subdirectories = QUICK_DIRECTORIES if options.is_quick else C_DIRECTORIES + FORTRAN_DIRECTORIES
    suite = build_mpich_suite(launcher.implementation, directory, subdirectories)
    cases = {}
    for subdirectory in subdirectories:
        for line in (suite / subdirectory / "testlist").read_text().splitlines():
            if words := line.partition("#")[0].split():
                arguments = [word.removeprefix("arg=") for word in words if word.startswith("arg=")]
                environment = dict(word.removeprefix("env=").split("=", 1) for word in words if word.startswith("env="))
                rank_count = min(max(int(words[1]), 2), RANK_LIMIT)
                name = " ".join(
                    [f"{subdirectory}/{words[0]}", str(rank_count), *arguments, *map("=".join, environment.items())]
                )
                cases[name] = Case(name, rank_count, [f"./{words[0]}", *arguments], suite / subdirectory, environment)

    def list_passes(outcome: Outcome) -> set[str]:
        return {"test"} if outcome.has_succeeded and "No Errors" in outcome.output else set()

    def is_refused(outcome: Outcome, _test: str) -> bool:
        return bool(REFUSAL.search(outcome.output))

    return compare_runs(launcher, list(cases.values()), list_passes, is_refused, suite / "results", options)


def check_mpi4py(launcher: Launcher, directory: Path, python: Path, options: Options) -> str:
    source = directory / f"mpi4py-{MPI4PY_VERSION}"
    if not source.exists():
        run_tool(
            [python, "-m", "pip", "download", "--no-deps", "--no-binary", "mpi4py", f"mpi4py=={MPI4PY_VERSION}"],
            directory,
        )
        with tarfile.open(f"{source}.tar.gz") as archive:
            archive.extractall(directory)
    environment = {"MPI4PY_MPIABI": launcher.implementation}
    if launcher.implementation == "mpich":
        # The wheel needs libmpi.so.12, which Debian names libmpich.so.12.
        if not (source / "libmpi.so.12").exists():
            (source / "libmpi.so.12").symlink_to(next(Path("/usr/lib").glob("*/libmpich.so.12")))
        environment["LD_LIBRARY_PATH"] = str(source)
    modules = QUICK_MODULES if options.is_quick else sorted(path.stem for path in source.glob("test/test_*.py"))
    names = [name for module in modules for name in MODULE_PARTS.get(module, [module])]
    runner = str(Path(__file__).resolve().with_name("mpi4py_module.py"))
    cases = [Case(name, 3, [str(python), runner, name], source / "test", environment) for name in names]
    threads = str(Path(__file__).resolve().with_name("mpi4py_threads.py"))
    cases.append(Case("threads", 3, [str(python), threads], source, environment))

    def list_passes(outcome: Outcome) -> set[str]:
        counts = Counter(re.findall(r"passed: ([\w.]+);", outcome.output))
        return {name for name, count in counts.items() if count == 3}

    def is_refused(outcome: Outcome, test: str) -> bool:
        # The failure of a setUpClass method has the class's name.
        names = re.findall(r"refused: ([\w.]+);", outcome.output)
        is_aborted = test in CONNECTION_TESTS and REFUSAL.search(outcome.output)
        return bool(is_aborted) or test in names or test.rpartition(".")[0] in names

    return compare_runs(
        launcher, cases, list_passes, is_refused, source / f"results-{launcher.implementation}", options
    )
