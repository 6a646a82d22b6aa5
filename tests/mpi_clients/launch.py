"""Runs an MPI program natively, or split over two sites: on an emulated link, or on loopback."""

from __future__ import annotations

import json
import os
import secrets
import shlex
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

SITES = ("ocean", "atmosphere")
LAUNCHERS = {
    "openmpi": "mpirun.openmpi --allow-run-as-root --oversubscribe --bind-to none",
    "mpich": "mpirun.mpich",
}


class CheckError(Exception):
    """A client did not produce the expected result."""


def require(condition: object, message: str) -> None:
    if not condition:
        raise CheckError(message)


def run_tool(command: Sequence[str | Path], directory: Path) -> str:
    """Runs a build or installation command, and returns its output."""
    process = subprocess.run(command, cwd=directory, text=True, capture_output=True, check=False)
    require(process.returncode == 0, f"{shlex.join(map(str, command))} failed:\n{process.stdout}{process.stderr}")
    return process.stdout


@dataclass
class Outcome:
    has_succeeded: bool
    has_timed_out: bool
    output: str
    seconds: float
    report: dict[str, Any] = field(default_factory=dict)


@dataclass
class Launcher:
    farlink: Path
    implementation: str
    environment: Mapping[str, str] = field(default_factory=dict)

    def run_process(self, command: Sequence[str], directory: Path, timeout: float) -> tuple[int | None, str, str]:
        """Returns the exit status, which is None after a timeout, and the standard output and error."""
        with (
            tempfile.TemporaryFile() as output,
            tempfile.TemporaryFile() as errors,
            tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as session_directory,
        ):
            # Two of Open MPI's launchers that create the same session directory at once fail.
            defaults = {"OMPI_MCA_mpi_yield_when_idle": "1", "OMPI_MCA_orte_tmpdir_base": session_directory}
            process = subprocess.Popen(
                command,
                cwd=directory,
                env={**os.environ, **defaults, **self.environment},
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=errors,
                start_new_session=True,
            )
            try:
                status = process.wait(timeout)
            except subprocess.TimeoutExpired:
                status = None
            finally:
                if process.poll() is None:
                    # A launcher ends its ranks on SIGTERM.
                    process.terminate()
                    try:
                        process.wait(5)
                    except subprocess.TimeoutExpired:
                        os.killpg(process.pid, signal.SIGKILL)
            output.seek(0)
            errors.seek(0)
            return status, output.read().decode(errors="replace"), errors.read().decode(errors="replace")

    def run_natively(self, programs: Sequence[tuple[int, Sequence[str]]], directory: Path, timeout: float) -> Outcome:
        """Runs one job of several programs, each with its rank count."""
        parts = " : ".join(f"-np {rank_count} {shlex.join(program)}" for rank_count, program in programs)
        start = time.monotonic()
        status, output, errors = self.run_process(
            shlex.split(f"{LAUNCHERS[self.implementation]} {parts}"), directory, timeout
        )
        return Outcome(status == 0, status is None, output + errors, time.monotonic() - start)

    @contextmanager
    def start_loopback_relays(self, rank_counts: tuple[int, int]) -> Iterator[Path]:
        """Runs one relay for each of two sites, and yields their job file."""
        # Concurrent jobs have the same ports, each at its own loopback address.
        host = ".".join(["127", *(str(1 + secrets.randbelow(254)) for _ in range(3))])
        with tempfile.TemporaryDirectory() as name, ExitStack() as relays:
            job, text = Path(name) / "job.toml", "name = 'suite'\nsecret_file = 'job.secret'\n"
            # The suites check each code, and continue with their next test.
            text += "unsupported_calls = 'return'\n"
            for site, count, port in zip(SITES, rank_counts, (27400, 27402), strict=True):
                addresses = f"lan_address = '{host}:{port}', wan_address = '{host}:{port + 1}'"
                text += f"[[site]]\nname = '{site}'\nranks = {count}\nrelay = [{{ name = '{site}', {addresses} }}]\n"
            job.write_text(text)
            job.with_suffix(".secret").touch(0o600)
            job.with_suffix(".secret").write_text(secrets.token_hex(32))
            for site in SITES:
                relay = subprocess.Popen(
                    [self.farlink, "relay", "--config", job, "--name", site], env={**os.environ, "FARLINK_LOG": "off"}
                )
                relays.enter_context(relay)
                relays.callback(relay.kill)
            yield job

    def run_campaign(self, script: Path, listing: str, directory: Path, timeout: float) -> list[Outcome]:
        """Runs `script` for two ranks in each site's subdirectory of `directory`, under `farlink launch`."""
        with self.start_loopback_relays((2, 2)) as job, ThreadPoolExecutor() as executor:

            def run_site(site: str) -> Outcome:
                command = ["env", f"PATH={self.farlink.parent}:{os.environ['PATH']}", "farlink", "launch", "--json"]
                command += ["--config", str(job), "--site", site, "--list-checkpoints", listing, "--", str(script)]
                command += [*shlex.split(LAUNCHERS[self.implementation]), "-np", "2"]
                start = time.monotonic()
                status, output, errors = self.run_process(command, directory / site, timeout)
                report = json.loads(output.splitlines()[-1]) if status == 0 else {}
                return Outcome(status == 0, status is None, output + errors, time.monotonic() - start, report)

            return list(executor.map(run_site, SITES))

    def run_on_loopback(
        self, rank_counts: tuple[int, int], program: Sequence[str], directory: Path, timeout: float
    ) -> Outcome:
        """Runs two sites with one relay each and no emulator, which would take most of the time of a small message."""
        with self.start_loopback_relays(rank_counts) as job, ThreadPoolExecutor() as executor:

            def run_site(site: str, rank_count: int) -> Outcome:
                command = [str(self.farlink), "exec", "--config", str(job), "--site", site, "--", *program]
                return self.run_natively([(rank_count, command)], directory, timeout)

            first, second = executor.map(run_site, SITES, rank_counts)
        return Outcome(
            first.has_succeeded and second.has_succeeded,
            first.has_timed_out or second.has_timed_out,
            first.output + second.output,
            max(first.seconds, second.seconds),
        )

    def run_across_sites(
        self,
        rank_counts: tuple[int, int],
        program: Sequence[str],
        directory: Path,
        timeout: float,
        *,
        site_directory: str = ".",
        round_trip: str = "200us",
        faults: str = "",
    ) -> Outcome:
        """`{site}` in `program` and `site_directory` stands for the site's name."""
        sites = "".join(
            f"[[site]]\nname = '{name}'\nranks = {count}\n" for name, count in zip(SITES, rank_counts, strict=True)
        )
        with tempfile.NamedTemporaryFile("w", suffix=".toml") as scenario:
            scenario.write(f"{sites}[link]\nrate = '2 Gbps'\nround_trip = '{round_trip}'\nqueue = '20ms'\n{faults}")
            scenario.flush()
            launcher = f"{LAUNCHERS[self.implementation]} -np {{ranks}}"
            command = [str(self.farlink), "run", scenario.name, "--json", "--launcher", launcher]
            command += ["--directory", site_directory, "--", *program]
            start = time.monotonic()
            status, report, output = self.run_process(command, directory, timeout)
        return Outcome(status == 0, status is None, output, time.monotonic() - start, json.loads(report or "{}"))
