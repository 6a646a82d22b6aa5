//! A host with more ranks than processors, where waits sleep and most polls skip the native library.

use std::process::Command;

use crate::SMALL_BUDGETS;
use crate::fixture::{Fixture, Mpi, get_source_path, run_tool};

fn expect_success(mpi: Mpi, source: &str, arguments: &[&str]) {
    let mut fixture = Fixture::new([mpi; 2], source, &[]);
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "-o", "one_processor.so"]).arg(get_source_path("one_processor.c"));
    run_tool(compiler.current_dir(&fixture.directory));
    fixture.prologue = "export LD_PRELOAD=$LD_PRELOAD:$PWD/one_processor.so";
    fixture.expect_success(SMALL_BUDGETS, arguments);
}

test_libraries!(wildcards_keep_order, [open_mpi, mpich], |mpi| expect_success(mpi, "wildcards.c", &["order"]));
test_libraries!(idle_rank_serves_its_site, [open_mpi, mpich], |mpi| expect_success(mpi, "idle_ranks.c", &[]));
