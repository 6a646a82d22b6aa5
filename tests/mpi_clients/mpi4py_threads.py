"""Four threads of each rank receive objects of 1 byte to 10 MB from any source, with mpi4py's default matched probes."""

import os
from concurrent.futures import ThreadPoolExecutor

from mpi4py import MPI

THREAD_COUNT = 4
LENGTHS = [10**exponent for exponent in range(8)] * 2
WORLD = MPI.COMM_WORLD


def create_payload(source: int, tag: int) -> bytes:
    return bytes([source * len(LENGTHS) + tag]) * LENGTHS[tag]


def receive_object(_index: int) -> tuple[int, int]:
    status = MPI.Status()
    payload = WORLD.recv(source=MPI.ANY_SOURCE, status=status)
    if payload != create_payload(status.source, status.tag):
        WORLD.Abort(99)
    return status.source, status.tag


if __name__ == "__main__":
    envelopes = [(rank, tag) for rank in range(WORLD.size) for tag in range(len(LENGTHS))]
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        received = executor.map(receive_object, range(len(envelopes)))
        for destination, tag in envelopes:
            WORLD.send(create_payload(WORLD.rank, tag), destination, tag)
        if sorted(received) == envelopes:
            os.write(2, b"passed: threads;\n")
