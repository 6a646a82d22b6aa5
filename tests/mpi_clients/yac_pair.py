"""One component of a two-way YAC coupling. Each rank writes a hash of the fields that it receives."""

import hashlib
import sys
from pathlib import Path

import numpy as np
import yac

STEP_COUNT = 1500
CORNER_COUNTS = {"ocean": (73, 37), "atmosphere": (49, 25)}


def run_component(name: str) -> None:
    yac.def_calendar(yac.Calendar.PROLEPTIC_GREGORIAN)
    instance = yac.YAC()
    instance.def_datetime("2000-01-01T00:00:00", "2001-01-01T00:00:00")
    component = instance.def_comp(name)
    comm = component.comp_comm
    column_count, row_count = CORNER_COUNTS[name]
    first_row, last_row = ((row_count - 1) * rank // comm.size for rank in (comm.rank, comm.rank + 1))
    longitudes = np.linspace(0, 6, column_count)
    latitudes = np.linspace(-1.4, 1.4, row_count)[first_row : last_row + 1]
    grid = yac.Reg2dGrid(f"{name}_grid", longitudes, latitudes)
    grid.set_global_index(np.arange(first_row * column_count, (last_row + 1) * column_count), yac.Location.CORNER)
    points = grid.def_points(yac.Location.CORNER, longitudes, latitudes)
    fields = {key: yac.Field.create(key, component, points, 1, "1", yac.TimeUnit.HOUR) for key in CORNER_COUNTS}
    other = next(key for key in CORNER_COUNTS if key != name)
    stack = yac.InterpolationStack()
    stack.add_nnn(yac.NNNReductionType.AVG, 1, 0.0, 1.0)
    instance.def_couple(
        name, f"{name}_grid", name, other, f"{other}_grid", name, "1", yac.TimeUnit.HOUR, yac.Reduction.TIME_NONE, stack
    )
    instance.enddef()
    digest = hashlib.sha256()
    for step in range(STEP_COUNT):
        fields[name].put(np.outer(np.cos(latitudes + step), np.sin(longitudes)).ravel())
        digest.update(fields[other].get()[0].tobytes())
    Path(f"{name}-{comm.rank}.hash").write_text(digest.hexdigest())


if __name__ == "__main__":
    run_component(sys.argv[1])
