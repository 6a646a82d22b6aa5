"""Turns a seed into a plan, which a failure shrinks, and a plan into a program."""

import random
from contextlib import nullcontext
from dataclasses import dataclass, replace
from functools import partial

import callbacks
import collectives
import communicators
import point_to_point
import topologies
from native_defects import THREAD_DEFECTS
from program import Builder, Communicator, Program

# Consecutive seeds with the same job, which run in one launch.
BATCH_SIZE = 250
SITE_SIZES = [(2, 2), (1, 2), (3, 1), (2, 1), (2, 3)]

# Each kind of step, and its greatest weight.
STEPS = {
    point_to_point.add_exchange: 12,
    point_to_point.add_shift: 2,
    point_to_point.add_unmatched_receive: 1,
    collectives.add_barrier: 1,
    collectives.add_data_movement: 5,
    collectives.add_reduction: 4,
    collectives.add_inexact_sum: 1,
    topologies.add_neighborhood_collective: 1,
    communicators.add_duplicate: 1,
    communicators.add_split: 2,
    communicators.add_subset: 1,
    communicators.add_intercommunicator: 2,
    communicators.add_free: 2,
    communicators.add_disconnect: 0.5,
}
CONSTRUCTOR_STEPS = {
    topologies.add_neighborhood_collective,
    communicators.add_duplicate,
    communicators.add_split,
    communicators.add_subset,
    communicators.add_intercommunicator,
    communicators.add_disconnect,
}
FEATURES = """
    any any_source any_tag buffered_sends bursts cancellations delays derived_types disconnect early_free f08
    freed_requests get_status idup ignored_statuses in_place isendrecv large_messages matched_probes
    mirrored_threads mpif
    nonblocking_collectives null_buffers null_process null_requests overlap persistent_collectives persistent_requests
    probes ready_sends some synchronous_sends test threads user_operations vector_collectives
""".split()
# These have a probability of their own. A program that finalizes costs a launch.
RARE_FEATURES = {"attribute_callbacks": 0.3, "errors": 0.3, "self_sends": 0.2, "early_finalize": 0.025}
# Each of these runs a step inside a callback, or after an error.
WRAPPERS = {"attribute_callbacks": callbacks.run_in_attribute_callback, "errors": callbacks.run_after_error}


@dataclass(frozen=True)
class Job:
    """What all programs of a launch share."""

    site_sizes: tuple[int, int]
    has_threads: bool
    has_small_buffers: bool
    # Whether each rank counts as a host, so that site-local messages use the native channel.
    has_native_channel: bool

    @property
    def rank_count(self) -> int:
        return sum(self.site_sizes)


def get_job(seed: int) -> Job:
    batch = seed // BATCH_SIZE
    return Job(
        SITE_SIZES[batch % len(SITE_SIZES)],
        has_threads=batch % 2 == 0,
        has_small_buffers=batch % 3 == 1,
        has_native_channel=batch % 4 in (1, 2),
    )


@dataclass(frozen=True)
class Plan:
    """Any subset of a plan's steps and features is a legal program too."""

    seed: int
    steps: tuple[int, ...]
    features: frozenset[str]
    known_defects: frozenset[str]

    def format_options(self) -> str:
        return f"--seed {self.seed} --steps {','.join(map(str, self.steps))} --features '{','.join(sorted(self.features))}'"


def create_plan(seed: int, missing_features: frozenset[str], known_defects: frozenset[str]) -> Plan:
    """Enables a random share of the features, so that some programs dwell on a few (swarm testing)."""
    generator = random.Random(f"plan {seed}")
    share = generator.choice((0.25, 0.5, 0.8))
    features = frozenset(feature for feature in FEATURES if generator.random() < share)
    steps = tuple(range(generator.randint(3, 14)))
    features |= {feature for feature, probability in RARE_FEATURES.items() if generator.random() < probability}
    if not get_job(seed).has_threads:
        features -= {"threads"}
    return Plan(seed, steps, features - missing_features, known_defects)


def has_restricted_constructors(builder: Builder) -> bool:
    """Open MPI prefers the constructor whose parent has the lowest context id, so threads must keep one order of priority.

    Mirrored threads therefore each use one parent. In other programs, only the first thread calls constructors.
    """
    may_be_concurrent = "threads" in builder.features and ("mirrored_threads" in builder.features or builder.thread > 0)
    return may_be_concurrent and builder.avoids("threaded_constructors")


def add_step(builder: Builder, weights: list[float], shared: list[Communicator]) -> None:
    (add_calls,) = builder.random.choices(list(STEPS), weights)
    # The newest communicator is the likeliest.
    candidates = [*builder.communicators, builder.communicators[-1]]
    communicator = builder.choose(*candidates, *shared * (add_calls.__module__ == "point_to_point"))
    if add_calls in CONSTRUCTOR_STEPS and has_restricted_constructors(builder):
        communicator = builder.communicators[0]
        if "mirrored_threads" not in builder.features:
            add_calls = point_to_point.add_exchange
        elif add_calls is communicators.add_intercommunicator:
            add_calls = communicators.add_split
    add_calls(builder, communicator)
    if not builder.draw_feature("overlap", 0.7):
        builder.complete_pending()


def add_wrapped_step(builder: Builder, weights: list[float], shared: list[Communicator], seed: str) -> None:
    generator, add_calls = random.Random(f"wrapper {seed}"), partial(add_step, builder, weights, shared)
    feature = generator.choice([*WRAPPERS, "", ""])
    # Each wrapper calls constructors on two parents.
    if feature in builder.features and not has_restricted_constructors(builder):
        WRAPPERS[feature](builder, generator, add_calls)
    else:
        add_calls()


def add_early_finalize(builder: Builder, plan: Plan, weights: list[float]) -> None:
    """Some ranks finalize. The others repeat the plan's steps among themselves, with messages on the world too."""
    world, generator = builder.communicators[0], random.Random(f"finalize {plan.seed}")
    remaining_ranks = sorted(generator.sample(world.members, generator.randint(1, len(world.members) - 1)))
    finalized_ranks = [rank for rank in world.members if rank not in remaining_ranks]
    remaining = Communicator(builder.create_variable("comm"), [remaining_ranks])
    for rank in world.members:
        color = 0 if rank in remaining_ranks else "MPI_UNDEFINED"
        builder.add_call(rank, "MPI_Comm_split", world, color, 0, f"&{remaining}")
        builder.add_call(rank, *(("sleep", 50000) if rank in remaining_ranks else ("MPI_Finalize",)), is_c_only=True)
    builder.communicators = [remaining]
    shared = [Communicator(world.name, world.groups, is_shared=True, finalized_ranks=finalized_ranks)]
    is_in_callback, scope = generator.random() < 0.3, nullcontext()
    if is_in_callback:
        callbacks.add_c_calls(builder, remaining, "MPI_Comm_set_attr", "MPI_COMM_SELF", "delete_key", "NULL")
        scope = callbacks.open_callback(builder, callbacks.add_c_calls(builder, remaining, "MPI_Finalize"))
    with scope:
        for index in plan.steps:
            builder.begin_step(1 + 16 * index, f"final step {plan.seed} {index}")
            add_step(builder, weights, shared)
        builder.complete_pending()
        for communicator in builder.communicators:
            communicators.free_communicator(builder, communicator)
    if not is_in_callback:
        callbacks.add_c_calls(builder, remaining, "MPI_Finalize")
    builder.program.has_finalize = True


def generate_program(plan: Plan) -> Program:
    generator, job = random.Random(f"program {plan.seed}"), get_job(plan.seed)
    weights = [weight * generator.choice((0.001, 0.3, 1)) for weight in STEPS.values()]
    thread_count = generator.randint(2, 3)
    calls = [[] for _ in range(job.rank_count)]
    program = Program(calls, known_defects=plan.known_defects, is_thread_multiple=job.has_threads)
    for defect, feature in THREAD_DEFECTS.items():
        if {"threads", feature} <= plan.features and defect in plan.known_defects:
            program.avoided_defects.add(defect)
            plan = replace(plan, features=plan.features - {feature})
    builders = [
        Builder(program, thread, plan.features, job.site_sizes[0])
        for thread in range(thread_count if "threads" in plan.features else 1)
    ]
    main, *others = builders
    world = Communicator("MPI_COMM_WORLD", [list(main.ranks)])
    main.communicators.append(world)
    for builder in others:
        builder.communicators.append(communicators.duplicate_communicator(main, world))
    shared = [communicators.duplicate_communicator(main, world)] if others else []
    for communicator in shared:
        communicator.is_shared = True
    for builder in others:
        for rank in main.ranks:
            main.add_call(rank, "spawn", builder.thread)
    for index in plan.steps:
        # Threads that run the same step contend for the same code at the same time.
        for builder in builders if "mirrored_threads" in plan.features else [builders[index % len(builders)]]:
            builder.begin_step(1 + 16 * index + 4 * builder.thread, f"step {plan.seed} {index}")
            add_wrapped_step(builder, weights, shared, f"{plan.seed} {index}")
    for builder in builders:
        builder.complete_pending()
        for communicator in builder.communicators[1:]:
            communicators.free_communicator(builder, communicator)
    for builder in others:
        for rank in main.ranks:
            main.add_call(rank, "join", builder.thread)
    for communicator in shared + [builder.communicators[0] for builder in others]:
        communicators.free_communicator(main, communicator)
    if "early_finalize" in plan.features:
        add_early_finalize(main, plan, weights)
    return program
