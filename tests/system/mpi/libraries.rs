//! Native libraries, their bindings and their tools.

use std::process::Command;

use crate::RETURNED_REFUSALS;
use crate::fixture::{Fixture, Mpi, SITES, get_source_path, run_tool};

/// Runs `compiler` on `source` in the fixture's directory.
pub fn compile_source(fixture: &Fixture, compiler: &str, source: &str, flags: &[&str]) {
    run_tool(Command::new(compiler).current_dir(&fixture.directory).arg(get_source_path(source)).args(flags));
}

/// Runs patchelf on each site's program.
fn patch_programs(fixture: &Fixture, arguments: &[&str]) {
    run_tool(Command::new("patchelf").current_dir(&fixture.directory).args(arguments).args(SITES));
}

/// Makes the C library check the end of each heap block when it is freed.
const HEAP_CHECK: &str = "export MALLOC_CHECK_=3 LD_PRELOAD=$LD_PRELOAD:libc_malloc_debug.so.0";

fn list_collective_flags(mpi: Mpi, flags: &[&'static str]) -> Vec<&'static str> {
    [flags, &["-ffree-line-length-none"], if mpi == Mpi::OpenMpi { &["-DEXTENSION"] } else { &[] }].concat()
}

fn run_vector_collectives(mpi: Mpi, flags: &[&'static str]) {
    let mut fixture = Fixture::new([mpi; 2], "vector_collectives.F90", &list_collective_flags(mpi, flags));
    fixture.prologue = HEAP_CHECK;
    fixture.expect_success("", &[]);
}

test_libraries!(fortran_vector_collectives, fortran, |mpi| run_vector_collectives(mpi, &[]));
// Also natively, MPICH's `mpi_f08` fails in MPI_Neighbor_alltoallw on a Cartesian topology.
test_libraries!(fortran_2008_vector_collectives, [open_mpi, open_mpi_5], |mpi| {
    run_vector_collectives(mpi, &["-DUSE_F08"])
});

// Also natively, a program with another mangling than the library cannot use MPI_IN_PLACE.
test_libraries!(fortran_manglings, [open_mpi, mpich, open_mpi_5], |mpi| {
    for flag in ["-fno-underscoring", "-fsecond-underscore"] {
        run_vector_collectives(mpi, &[flag, "-DWITHOUT_SENTINELS"]);
    }
});

fn compile_fortran_model(fixture: &Fixture, mpi: Mpi) {
    let flags =
        list_collective_flags(mpi, &["-DLIBRARY", "-fallow-argument-mismatch", "-shared", "-fPIC", "-omodel.so"]);
    compile_source(fixture, &mpi.get_tool("mpifort"), "vector_collectives.F90", &flags);
}

test_libraries!(fortran_outside_the_global_scope, fortran, |mpi| {
    let fixture = Fixture::new([mpi; 2], "local_scope.c", &[]);
    for site in SITES {
        compile_source(&fixture, "gcc", "local_scope.c", &["-o", site]);
    }
    compile_fortran_model(&fixture, mpi);
    fixture.expect_success("", &["./model.so"]);
});

fn create_stub_fixture(mpi: Mpi) -> Fixture {
    let fixture = Fixture::new([mpi; 2], "private_stubs.c", &[]);
    for site in SITES {
        compile_source(&fixture, "gcc", "private_stubs.c", &["-o", site]);
    }
    compile_source(&fixture, "gcc", "private_stubs.c", &["-DSTUBS", "-shared", "-fPIC", "-ostubs.so"]);
    compile_source(&fixture, &mpi.get_tool("mpicc"), "float_modes.c", &["-shared", "-fPIC", "-lm", "-omodel.so"]);
    fixture
}

test_libraries!(private_stub_of_a_function_is_no_profiling_tool, [mpich, mpich_5], |mpi| {
    let outcome = create_stub_fixture(mpi).expect_success("", &[]);
    assert!((0..4).all(|rank| outcome.output.contains(&format!("rank {rank} passed"))), "{}", outcome.output);
});

test_libraries!(private_stub_does_not_replace_a_fortran_binding, fortran, |mpi| {
    let fixture = create_stub_fixture(mpi);
    compile_fortran_model(&fixture, mpi);
    fixture.expect_success("", &[]);
});

// Open MPI moves itself into the global scope, so that it replaces the stubs of a later solver natively too.
test_libraries!(caller_of_a_private_stub_keeps_it_after_mpi_is_loaded, [mpich, mpich_5], |mpi| {
    let fixture = create_stub_fixture(mpi);
    // This solver links the stubs, and is loaded after the model.
    let flags = ["-DSOLVER", "-shared", "-fPIC", "-Wl,-z,now", "./stubs.so", "-osolver.so"];
    compile_source(&fixture, "gcc", "private_stubs.c", &flags);
    for site in SITES {
        compile_source(&fixture, "gcc", "private_stubs.c", &["-DLATE_SOLVER", "-o", site]);
    }
    fixture.expect_success("", &[]);
});

fn compile_load_order_library(fixture: &Fixture, compiler: &str, flags: &[&str]) {
    let common_flags = ["-shared", "-fPIC", "-Wl,--no-as-needed,-z,lazy"];
    compile_source(fixture, compiler, "load_order.c", &[&common_flags, flags].concat());
}

pub fn create_load_order_fixture(mpi: Mpi) -> Fixture {
    let fixture = Fixture::new([mpi; 2], "load_order.c", &[]);
    for site in SITES {
        compile_source(&fixture, "gcc", "load_order.c", &["-o", site]);
    }
    compile_load_order_library(&fixture, &mpi.get_tool("mpicc"), &["-DMODEL", "-omodel.so"]);
    compile_load_order_library(&fixture, "gcc", &["-DSTUBS", "-ostubs.so"]);
    compile_load_order_library(&fixture, "gcc", &["-DSOLVER", "./stubs.so", "-osolver.so"]);
    fixture
}

#[track_caller]
pub fn expect_steps(fixture: &Fixture, steps: &str) -> crate::fixture::Outcome {
    fixture.expect_success("", &Vec::from_iter(steps.split(' ')))
}

#[test]
fn lazy_call_of_a_stub_is_bound_at_its_first_use() {
    let fixture = create_load_order_fixture(Mpi::Mpich);
    for steps in [
        "lazy:./solver.so global:./model.so start_model expect_job expect_job finish_model",
        "lazy:./solver.so local:./model.so start_model expect_stub expect_stub finish_model",
        "lazy:./solver.so expect_stub global:./model.so start_model expect_stub finish_model",
        "lazy:./solver.so local:./model.so start_model global:./model.so expect_job finish_model",
        "lazy,deep:./solver.so global:./model.so start_model expect_stub expect_stub finish_model",
    ] {
        expect_steps(&fixture, steps);
    }
}

#[test]
fn caller_gets_the_stubs_that_only_its_parent_links() {
    let fixture = create_load_order_fixture(Mpi::Mpich);
    compile_load_order_library(&fixture, "gcc", &["-DSOLVER", "-osolver.so"]);
    compile_load_order_library(&fixture, "gcc", &["-DEMPTY", "./solver.so", "./stubs.so", "-oparent.so"]);
    expect_steps(&fixture, "local:./parent.so expect_stub local:./model.so start_model expect_stub finish_model");
}

#[test]
fn library_is_redirected_after_failed_loads() {
    let fixture = create_load_order_fixture(Mpi::OpenMpi);
    compile_load_order_library(&fixture, "gcc", &["-DUNRESOLVED", "-ounresolved.so"]);
    let failed_loads = "failing:./unresolved.so ".repeat(60);
    expect_steps(&fixture, &format!("local:libmpich.so.12 {failed_loads}deep:./model.so start_model finish_model"));
}

/// Each library links all earlier ones, as with CMake's transitive linking.
#[test]
fn many_libraries_that_call_mpi_load_in_little_processor_time() {
    const LIBRARY_COUNT: usize = 200;
    const MAX_USER_SECONDS: u32 = 5;
    let fixture = create_load_order_fixture(Mpi::Mpich);
    let paths = Vec::from_iter((0..LIBRARY_COUNT).map(|index| format!("./package{index}.so")));
    compile_source(&fixture, "gcc", "load_order.c", &["-DSOLVER", "-fPIC", "-c", "-osolver.o"]);
    for (index, path) in paths.iter().enumerate() {
        let flags = ["-shared", "-Wl,--no-as-needed", "solver.o", "./model.so", "-o", path];
        run_tool(Command::new("gcc").current_dir(&fixture.directory).args(flags).args(&paths[..index]));
    }
    let steps = format!("local:{} start_model expect_job finish_model", paths[LIBRARY_COUNT - 1]);
    let output = expect_steps(&fixture, &steps).output;
    let durations = output.split("passed after ").skip(1).map(|text| text.split(' ').next().unwrap().parse::<u32>());
    assert!(durations.map(Result::unwrap).max().unwrap() < MAX_USER_SECONDS, "{output}");
}

#[test]
fn program_may_test_for_initialization_before_it_loads_mpi() {
    create_stub_fixture(Mpi::Mpich).expect_success("", &["libm.so.6"]);
}

#[test]
fn unused_second_library_is_not_taken_for_that_of_the_program() {
    create_stub_fixture(Mpi::OpenMpi).expect_success("", &["libmpich.so.12"]);
    create_stub_fixture(Mpi::Mpich).expect_success("", &["libmpi.so.40"]);
}

fn create_module_fixture(mpi: Mpi, flag: &str) -> Fixture {
    let mut fixture = Fixture::new([mpi; 2], "module_constructor.c", &["-DLOADER", "-Wl,--no-as-needed"]);
    fixture.timeout = "1m";
    let flags = [flag, "-shared", "-fPIC", "-omodule.so"];
    compile_source(&fixture, &mpi.get_tool("mpicc"), "module_constructor.c", &flags);
    fixture
}

test_libraries!(constructor_and_destructor_of_a_module_may_call_mpi, [open_mpi, mpich], |mpi| {
    create_module_fixture(mpi, "-DHEALTHY").expect_success("", &[]);
});

#[test]
fn constructor_may_initialize_although_relay_names_need_a_name_service_module() {
    let mut fixture = create_module_fixture(Mpi::Mpich, "-DNAME_SERVICE");
    compile_source(&fixture, "gcc", "name_service.c", &["-shared", "-fPIC", "-olibnss_literal.so.2"]);
    fixture.prologue = r#"copy=$FARLINK_CONFIG.$FARLINK_SITE.$PMI_RANK.toml
        sed 's/lan_address = "/&host-/' "$FARLINK_CONFIG" > "$copy"
        grep -q host- "$copy" || exit 1
        export FARLINK_CONFIG=$copy LD_LIBRARY_PATH=$PWD"#;
    fixture.expect_success("", &[]);
}

/// Only an abort makes this launcher end the paused rank.
#[test]
fn site_in_a_constructor_ends_when_a_rank_pauses() {
    let mut fixture = create_module_fixture(Mpi::Mpich, "-DPAUSE");
    fixture.launcher_options = "-disable-auto-cleanup";
    let outcome = fixture.run_program("expect = 'fails'\nfailure_timeout = '3s'", &[]);
    assert_ne!(outcome.get_exit_status("ocean"), 0, "{}", outcome.output);
}

// With copy relocations of Open MPI's handles in the executable, the plugin would get uninitialized ones.
test_libraries!(function_from_a_handle_of_the_library_spans_sites, |mpi| {
    let fixture = Fixture::new([mpi; 2], "library_handle.c", &["-fPIC"]);
    let flags = ["-DLIBRARY", "-shared", "-fPIC", "-oplugin.so"];
    compile_source(&fixture, &mpi.get_tool("mpicc"), "library_handle.c", &flags);
    fixture.expect_success("", &["./plugin.so"]);
});

fn run_fortran_plugin(mpi: Mpi, subroutine: &str) -> crate::fixture::Outcome {
    let fixture = Fixture::new([mpi; 2], "library_handle.c", &["-fPIC"]);
    compile_source(&fixture, &mpi.get_tool("mpifort"), "deep_plugin.F90", &["-shared", "-fPIC", "-oplugin.so"]);
    fixture.run_program("", &["./plugin.so", subroutine])
}

test_libraries!(fortran_plugin_with_deep_binding_gets_the_attributes_of_the_job, [open_mpi, mpich], |mpi| {
    let outcome = run_fortran_plugin(mpi, "print_application_number");
    assert!(outcome.exit_code == Some(0) && outcome.count_lines("MPI_APPNUM is 1") == 2, "{}", outcome.output);
});

test_libraries!(fortran_plugin_with_deep_binding_exchanges_typed_blocks, [open_mpi, mpich, open_mpi_5], |mpi| {
    let outcome = run_fortran_plugin(mpi, "exchange_typed");
    assert!(outcome.exit_code == Some(0) && outcome.count_lines(" passed") == 4, "{}", outcome.output);
});

/// Builds `early_binding.c`, whose executable is compiled by `compiler` with `flags`.
pub fn create_early_binding_fixture(mpi: Mpi, compiler: &str, flags: &[&str]) -> Fixture {
    let fixture = Fixture::new([mpi; 2], "early_binding.c", &[]);
    for site in SITES {
        compile_source(&fixture, compiler, "early_binding.c", &[flags, &["-o", site]].concat());
    }
    let plugin_flags = ["-DPLUGIN", "-shared", "-fPIC", "-oplugin.so"];
    compile_source(&fixture, &mpi.get_tool("mpicc"), "early_binding.c", &plugin_flags);
    fixture
}

#[track_caller]
fn run_early_binding(mpi: Mpi, compiler: &str, flags: &[&str], arguments: &[&str]) -> crate::fixture::Outcome {
    create_early_binding_fixture(mpi, compiler, flags).expect_success("", arguments)
}

#[track_caller]
pub fn expect_whole_job(outcome: &crate::fixture::Outcome) {
    let line_counts = ["the early addresses count 4, 4 and 4 ranks", "warning"].map(|text| outcome.count_lines(text));
    assert_eq!(line_counts, [4, 0], "{}", outcome.output);
}

test_libraries!(function_that_is_bound_before_initialization_spans_sites, |mpi| {
    expect_whole_job(&run_early_binding(mpi, &mpi.get_tool("mpicc"), &["-Wl,--no-as-needed"], &[]));
});

test_libraries!(function_that_is_bound_as_the_library_loads_spans_sites, |mpi| {
    expect_whole_job(&run_early_binding(mpi, "gcc", &[], &[]));
});

#[test]
fn function_that_is_bound_early_spans_sites_under_gprof() {
    expect_whole_job(&run_early_binding(Mpi::Mpich, "gcc", &["-pg", "-rdynamic"], &[]));
}

test_libraries!(function_that_is_bound_early_spans_sites_after_an_unused_library, [mpich, intel_abi], |mpi| {
    expect_whole_job(&run_early_binding(mpi, "gcc", &[], &["libmpi.so.40"]));
});

/// Cray's compiler wrappers link MPICH under such a name.
#[test]
fn library_is_found_under_any_name() {
    const NAME: &str = "libmpi_gnu_123.so.12";
    let fixture = Fixture::new([Mpi::Mpich; 2], "point_to_point.c", &[]);
    let original = run_tool(Command::new("gcc").arg("-print-file-name=libmpich.so.12"));
    let path = fixture.directory.path().join(NAME);
    run_tool(Command::new("patchelf").args(["--set-soname", NAME, original.trim(), "--output"]).arg(path));
    patch_programs(&fixture, &["--replace-needed", "libmpich.so.12", NAME]);
    patch_programs(&fixture, &["--set-rpath", "$ORIGIN"]);
    fixture.expect_success("", &[]);
}

#[test]
fn unsupported_library_is_refused_with_its_version() {
    let fixture = Fixture::new([Mpi::Mpich; 2], "foreign_library.c", &[]);
    for (version, cause) in [("-DVERSION=2", "it implements MPI 2.1"), ("-DVERSION=3", "its ABI is not that of")] {
        // It has the file name of a supported library.
        let flags = ["-DLIBRARY", version, "-shared", "-fPIC", "-Wl,-soname,libmpi.so.12", "-olibmpi.so.12"];
        compile_source(&fixture, "gcc", "foreign_library.c", &flags);
        for site in SITES {
            compile_source(&fixture, "gcc", "foreign_library.c", &["libmpi.so.12", "-Wl,-rpath,$ORIGIN", "-o", site]);
        }
        let outcome = fixture.run_program("", &[]);
        let is_explained = |line: &str| line.contains("Foreign MPI 7 (") && line.contains(cause);
        assert!(outcome.exit_code == Some(1) && outcome.output.lines().any(is_explained), "{}", outcome.output);
    }
}

test_libraries!(standard_abi_joins_the_other_abis, [mpich_5_abi, intel_abi], |mpi| {
    for (other, source) in [(Mpi::OpenMpi, "point_to_point.c"), (Mpi::Mpich, "collectives.c")] {
        Fixture::new([mpi, other], source, &[]).expect_success("", &[]);
    }
});

/// Returns the output of a program that links the tool, which is built with `flag`.
fn run_with_linked_tool(mpi: Mpi, flag: &str) -> crate::fixture::Outcome {
    let (fixture, compiler) = (Fixture::new([mpi; 2], "initialization.c", &[]), mpi.get_tool("mpicc"));
    compile_source(&fixture, &compiler, "profiler.c", &[flag, "-shared", "-fPIC", "-olibtool.so"]);
    patch_programs(&fixture, &["--add-needed", "./libtool.so"]);
    let outcome = fixture.run_program("", &[]);
    assert!(outcome.exit_code == Some(0) && outcome.count_lines("initialized with 4") == 4, "{}", outcome.output);
    outcome
}

test_libraries!(linked_tool_sees_every_call, |mpi| {
    let outcome = run_with_linked_tool(mpi, "-DUSE_PROFILING_NAMES");
    assert_eq!(outcome.count_lines("the tool saw 1 MPI_Init and 1 MPI_Comm_size of 4"), 4, "{}", outcome.output);
    assert_eq!(outcome.count_lines("LD_PRELOAD"), 0, "{}", outcome.output);
});

#[test]
fn linked_tool_that_uses_dlsym_cannot_bypass_the_job() {
    let outcome = run_with_linked_tool(Mpi::Mpich, "-DUSE_DLSYM");
    assert_eq!(outcome.count_lines("libtool.so does not see calls of \"MPI_Init\""), 4, "{}", outcome.output);
}

test_libraries!(refusal_ends_the_job_although_errors_return, [open_mpi, mpich], |mpi| {
    let outcome = Fixture::new([mpi; 2], "refusal.c", &[]).run_program("", &[]);
    let is_explained =
        |line: &str| line.contains("MPI_Win_create failed: not supp") && line.contains("unsupported_calls");
    assert!(outcome.output.lines().any(is_explained) && outcome.count_lines(" passed") == 0, "{}", outcome.output);
    assert!(SITES.iter().all(|site| outcome.get_exit_status(site) != 0), "{}", outcome.output);
});

#[test]
fn returned_refusal_is_printed_once_for_each_function() {
    let outcome = Fixture::new([Mpi::OpenMpi, Mpi::Mpich], "refusal.c", &[]).expect_success(RETURNED_REFUSALS, &[]);
    for function in ["MPI_Win_create", "MPI_File_open"] {
        assert_eq!(outcome.count_lines(&format!("{function} failed: not supported")), 4, "{}", outcome.output);
    }
}

test_libraries!(logicals_get_the_receivers_representation, fortran, |mpi| {
    Fixture::new([mpi; 2], "logicals.F90", &["-ffree-line-length-none"]).expect_success("", &[]);
});

test_libraries!(reductions_ignore_the_floating_point_mode, [open_mpi, mpich], |mpi| {
    Fixture::new([mpi; 2], "float_modes.c", &["-lm"]).expect_success("", &[]);
});

test_libraries!(environment_describes_the_whole_job, |mpi| {
    let outcome = Fixture::new([mpi; 2], "environment.c", &[]).expect_success("", &[]);
    assert_eq!(outcome.exit_code, Some(0), "{}", outcome.output);
});

#[test]
fn device_support_of_the_native_library_is_hidden() {
    let mut fixture = Fixture::new([Mpi::Mpich; 2], "device_support.c", &[]);
    let flags = ["-DLIBRARY", "-shared", "-fPIC", "-Wl,--no-as-needed", "-owrapper.so"];
    compile_source(&fixture, &Mpi::Mpich.get_tool("mpicc"), "device_support.c", &flags);
    fixture.prologue = "export LD_PRELOAD=$LD_PRELOAD:$PWD/wrapper.so";
    fixture.expect_success("", &[]);
}

test_libraries!(repeated_member_type_is_decoded_once, [open_mpi, mpich], |mpi| {
    Fixture::new([mpi; 2], "large_datatypes.c", &[]).expect_success("", &[]);
});

test_libraries!(reduction_bits, |mpi| {
    Fixture::new([mpi; 2], "reduction_bits.c", &[]).expect_success("", &[]);
});

// Open MPI's own `MPI_Intercomm_create` uses the program's tags on a communicator within one site.
test_libraries!(intercommunicator_creation_leaves_the_programs_messages, |mpi| {
    Fixture::new([mpi; 2], "leader_messages.c", &[]).expect_success("", &[]);
});

test_libraries!(threaded_intercommunicator_creation_leaves_the_programs_messages, [open_mpi, open_mpi_5], |mpi| {
    Fixture::new([mpi; 2], "leader_messages.c", &[]).expect_success("", &["threads"]);
});

test_libraries!(concurrent_leaders_distinguish_duplicates_of_a_local_peer, [open_mpi, open_mpi_5], |mpi| {
    Fixture::new([mpi; 2], "concurrent_leaders.c", &[]).expect_success("", &[]);
});

test_libraries!(datatype_handle_is_reused_after_a_delete_callback, |mpi| {
    Fixture::new([mpi; 2], "datatype_reuse.c", &[]).expect_success("", &[]);
});

test_libraries!(graph_has_null_neighbors, |mpi| {
    Fixture::new([mpi; 2], "null_neighbors.c", &[]).expect_success("", &[]);
});

// The C program stands for one of Intel Fortran: it has the bindings, and no gfortran runtime.
test_libraries!(logicals_of_an_unknown_compiler_keep_their_bits, [intel], |mpi| {
    Fixture::new([mpi; 2], "foreign_logicals.c", &["-Wl,--no-as-needed", "-lmpifort"]).expect_success("", &[]);
});

test_libraries!(handler_of_the_program_serves_a_fault_in_a_receive_buffer, [open_mpi, mpich], |mpi| {
    Fixture::new([mpi; 2], "tracked_buffer.c", &[]).expect_success("", &[]);
});

test_libraries!(user_reduction_may_span_more_addresses_than_memory, [open_mpi, mpich], |mpi| {
    Fixture::new([mpi; 2], "sparse_reduction.c", &[]).expect_success("", &[]);
});
