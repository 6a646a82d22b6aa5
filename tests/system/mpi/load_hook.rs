//! The load hook beside unusual objects, and under restrictions of the kernel.

use std::process::Command;

use crate::fixture::{Fixture, Mpi, Outcome, SITES, get_source_path, run_tool};
use crate::libraries::{
    compile_source, create_early_binding_fixture, create_load_order_fixture, expect_steps, expect_whole_job,
};

/// Runs a program with a preloaded library that is built from `arguments`.
fn expect_success_with_library(arguments: &[&str]) {
    let mut fixture = Fixture::new([Mpi::Mpich; 2], "topologies.c", &[]);
    run_tool(
        Command::new("cc").current_dir(&fixture.directory).args(["-shared", "-fPIC", "-o", "tool.so"]).args(arguments),
    );
    fixture.prologue = "export LD_PRELOAD=$PWD/tool.so:$LD_PRELOAD";
    fixture.expect_success("", &[]);
}

#[test]
fn hook_calls_no_wrapper_of_a_tool_before_its_constructor() {
    expect_success_with_library(&[get_source_path("write_tracer.c").to_str().unwrap()]);
}

#[test]
fn object_may_be_mapped_below_its_link_address() {
    expect_success_with_library(&["-Wl,-Ttext-segment=0x7ffffffff000000", "-xc", "/dev/null"]);
}

/// Makes each rank run under `write_filter.c`, which is built with `flags`.
fn add_write_filter(mut fixture: Fixture, flags: &[&str]) -> Fixture {
    compile_source(&fixture, "gcc", "write_filter.c", &[flags, &["-owrite_filter"]].concat());
    fixture.prologue = r#"exec ./write_filter "$0" "$@""#;
    fixture
}

#[track_caller]
fn expect_refusal(fixture: &Fixture, arguments: &[&str], cause: &str) {
    expect_failure(fixture, arguments, &["MPI_Init failed", cause]);
}

/// The guard variable makes MPICH's own `MPI_Init` fail.
#[track_caller]
fn expect_native_refusal(fixture: &Fixture, arguments: &[&str]) {
    expect_failure(fixture, arguments, &["parse", "MPIR_CVAR_REDUCE_SHORT_MSG_SIZE"]);
}

#[track_caller]
fn expect_failure(fixture: &Fixture, arguments: &[&str], line_parts: &[&str]) {
    let outcome = fixture.run_program("", arguments);
    let is_explained = |line: &str| line_parts.iter().all(|part| line.contains(part));
    assert!(outcome.output.lines().any(is_explained) && outcome.count_lines(" passed") == 0, "{}", outcome.output);
    assert!(SITES.iter().all(|site| outcome.get_exit_status(site) != 0), "{}", outcome.output);
}

test_libraries!(early_binding_spans_sites_without_a_writable_memory_file, |mpi| {
    let fixture = add_write_filter(create_early_binding_fixture(mpi, "gcc", &[]), &[]);
    expect_whole_job(&fixture.expect_success("", &[]));
});

/// The first call writes to the page that the hook has written to.
#[test]
fn lazy_call_keeps_its_stub_without_a_writable_memory_file() {
    let fixture = add_write_filter(create_load_order_fixture(Mpi::Mpich), &[]);
    expect_steps(&fixture, "lazy:./solver.so local:./model.so start_model expect_stub finish_model");
}

test_libraries!(early_binding_is_refused_if_no_write_is_allowed, [open_mpi, mpich], |mpi| {
    for compiler in ["gcc", &mpi.get_tool("mpicc")] {
        let fixture = create_early_binding_fixture(mpi, compiler, &["-Wl,--no-as-needed"]);
        expect_refusal(&add_write_filter(fixture, &["-DDENY_MPROTECT"]), &[], "symbol table is not writable");
    }
});

#[test]
fn load_of_mpi_is_refused_after_the_process_has_denied_itself_all_writes() {
    let fixture = create_load_order_fixture(Mpi::Mpich);
    let flags = ["-DLIBRARY", "-DDENY_MPROTECT", "-shared", "-fPIC", "-ofilter.so"];
    compile_source(&fixture, "gcc", "write_filter.c", &flags);
    let steps = ["local:./filter.so", "deny_writes", "local:./model.so", "start_model", "finish_model"];
    expect_failure(&fixture, &steps, &["cannot load an MPI library", "symbol table is not writable"]);
}

// Under this filter, Open MPI 5 crashes as it patches the C library's code.
test_libraries!(linked_program_runs_although_no_write_is_allowed, [open_mpi, mpich, mpich_5, mvapich, intel], |mpi| {
    for (source, flags) in [("topologies.c", &[][..]), ("logicals.F90", &["-ffree-line-length-none"])] {
        let fixture = add_write_filter(Fixture::new([mpi; 2], source, flags), &["-DDENY_MPROTECT"]);
        let outcome = fixture.expect_success("", &[]);
        assert_eq!(outcome.count_lines("dlsym"), 0, "{}", outcome.output);
    }
});

const HOOK_SYMBOLS: [&str; 2] = ["__gmon_start__", "_ITM_deregisterTMCloneTable"];

/// Adds a copy of the system's library `file_name` that does not reference `symbols`. Returns the original's path.
fn copy_library_without_symbols(fixture: &Fixture, file_name: &str, symbols: &[&str]) -> String {
    let original = run_tool(Command::new("gcc").arg(format!("-print-file-name={file_name}")));
    let mut contents = std::fs::read(original.trim()).unwrap();
    for symbol in symbols {
        let name_offset = memchr::memmem::find(&contents, symbol.as_bytes()).unwrap();
        contents[name_offset] = b'x';
    }
    std::fs::write(fixture.directory.path().join(file_name), contents).unwrap();
    original.trim().into()
}

/// Adds a copy of MPICH that does not reference `symbols`, and `dependencies.so`, which links what MPICH links.
fn add_library_without_symbols(fixture: &mut Fixture, symbols: &[&str]) {
    let original = copy_library_without_symbols(fixture, "libmpich.so.12", symbols);
    let needed_names = run_tool(Command::new("patchelf").args(["--print-needed", &original]));
    let mut command = Command::new("gcc");
    command.current_dir(&fixture.directory).args(["-shared", "-Wl,--no-as-needed", "-odependencies.so"]);
    run_tool(command.args(needed_names.lines().map(|name| format!("-l:{name}"))));
    fixture.prologue = "export LD_LIBRARY_PATH=$PWD";
}

/// The plugin is built with `flags`, and has no `_init`. MPICH lacks the references to `symbols`.
fn create_fixture_without_symbols(symbols: &[&str], compiler: &str, flags: &[&str]) -> Fixture {
    let mut fixture = create_early_binding_fixture(Mpi::Mpich, compiler, &["-Wl,--no-as-needed"]);
    let flags = [flags, &["-DPLUGIN", "-shared", "-fPIC", "-nostartfiles", "-oplugin.so"]].concat();
    compile_source(&fixture, &Mpi::Mpich.get_tool("mpicc"), "early_binding.c", &flags);
    add_library_without_symbols(&mut fixture, symbols);
    fixture
}

/// On RISC-V and LoongArch no object references the first symbol, and with LLVM's start files none has the second.
#[test]
fn library_that_references_one_hook_symbol_spans_sites() {
    for symbol in HOOK_SYMBOLS {
        let fixture = create_fixture_without_symbols(&[symbol], "gcc", &[]);
        expect_whole_job(&fixture.expect_success("", &["./dependencies.so"]));
    }
}

#[test]
fn library_that_loads_without_the_hook_is_refused() {
    expect_native_refusal(&create_fixture_without_symbols(&HOOK_SYMBOLS, "gcc", &[]), &["./dependencies.so"]);
}

#[test]
fn library_that_loads_without_the_hook_is_refused_after_a_later_load() {
    let fixture = create_fixture_without_symbols(&HOOK_SYMBOLS, "gcc", &[r#"-DLATER_LIBRARY="./later.so""#]);
    compile_source(&fixture, "gcc", "load_order.c", &["-DEMPTY", "-shared", "-olater.so"]);
    expect_native_refusal(&fixture, &["./dependencies.so"]);
}

#[test]
fn library_of_a_module_with_an_unused_init_function_spans_sites() {
    let mut fixture = create_load_order_fixture(Mpi::Mpich);
    let flags = ["-DMODEL", "-shared", "-fPIC", "-Wl,-init,absent_function", "-omodel.so"];
    compile_source(&fixture, &Mpi::Mpich.get_tool("mpicc"), "load_order.c", &flags);
    add_library_without_symbols(&mut fixture, &HOOK_SYMBOLS[..1]);
    expect_steps(&fixture, "local:./dependencies.so local:./model.so local:./stubs.so start_model finish_model");
}

#[test]
fn library_without_the_hook_spans_sites_if_it_is_linked_or_preloaded() {
    expect_whole_job(
        &create_fixture_without_symbols(&HOOK_SYMBOLS, &Mpi::Mpich.get_tool("mpicc"), &[]).expect_success("", &[]),
    );
    let mut fixture = create_fixture_without_symbols(&HOOK_SYMBOLS, "gcc", &[]);
    fixture.prologue = "export LD_PRELOAD=$LD_PRELOAD:$PWD/libmpich.so.12";
    expect_whole_job(&fixture.expect_success("", &[]));
}

#[test]
fn fortran_library_without_the_hook_is_refused_unless_it_is_preloaded() {
    const CAUSE: &str = "libmpi_mpifh that was linked with -nostartfiles";
    const LOAD: &str = "local:./libmpi_mpifh.so.40";
    let mut fixture = create_load_order_fixture(Mpi::OpenMpi);
    copy_library_without_symbols(&fixture, "libmpi_mpifh.so.40", &HOOK_SYMBOLS);
    expect_refusal(&fixture, &["local:./model.so", LOAD, "start_model", "finish_model"], CAUSE);
    let steps = ["local:./model.so", "start_model", LOAD, "local:./stubs.so", "finish_model"];
    expect_failure(&fixture, &steps, &["MPI_Finalize failed", CAUSE]);
    fixture.prologue = "export LD_PRELOAD=$LD_PRELOAD:$PWD/libmpi_mpifh.so.40";
    fixture.expect_success("", &steps);
}

/// `stubs.so` loads while the `dlopen` of the MPI library has not returned.
#[test]
fn nested_load_from_a_constructor_without_the_hook_is_no_late_redirection() {
    let mut fixture = create_load_order_fixture(Mpi::Mpich);
    compile_source(&fixture, "gcc", "load_order.c", &["-DOPENER", "-shared", "-fPIC", "-nostartfiles", "-oopener.so"]);
    let flags = ["-DMODEL", "-shared", "-fPIC", "-Wl,--no-as-needed", "./opener.so", "-omodel.so"];
    compile_source(&fixture, &Mpi::Mpich.get_tool("mpicc"), "load_order.c", &flags);
    add_library_without_symbols(&mut fixture, &HOOK_SYMBOLS[..1]);
    expect_steps(&fixture, "local:./dependencies.so deep:./model.so start_model finish_model");
}

#[test]
fn lazy_call_of_a_stub_leaves_no_loader_error() {
    let steps = "lazy:./solver.so local:./model.so start_model expect_no_loader_error finish_model";
    expect_steps(&create_load_order_fixture(Mpi::Mpich), steps);
}

fn compile_solver(fixture: &Fixture, flags: &[&str]) {
    let common_flags = ["-DSOLVER", "-shared", "-fPIC", "-Wl,-z,lazy", "./stubs.so", "-osolver.so"];
    compile_source(fixture, "gcc", "load_order.c", &[flags, &common_flags].concat());
}

/// The solver links the stubs, and is built with `flag`.
fn create_solver_fixture(flag: &str) -> Fixture {
    let fixture = create_load_order_fixture(Mpi::Mpich);
    compile_solver(&fixture, &[flag]);
    fixture
}

#[test]
fn constructor_may_wait_for_a_lazy_call_of_a_stub_on_another_thread() {
    let steps = "local:./model.so start_model lazy:./solver.so finish_model";
    let outcome = expect_steps(&create_solver_fixture("-DWORKER"), steps);
    assert_eq!(outcome.output.matches("the worker is blocked").count(), 0, "{}", outcome.output);
}

/// The stubs load first, so that the solver is the only object of its `dlopen`.
const START_STEPS: &str = "local:./stubs.so local:./model.so start_model";

#[test]
fn library_without_an_init_function_keeps_its_stubs() {
    let fixture = create_solver_fixture("-nostartfiles");
    compile_library(&fixture, &["-DEMPTY", "-olater.so"]);
    for steps in [
        "local:./solver.so expect_stub",
        "lazy:./solver.so expect_stub local:./later.so expect_stub",
        "lazy:./solver.so query_rank expect_stub unload",
        "local:./solver.so expect_stub global:./model.so expect_stub unload unload",
        "local:./solver.so global:./model.so local:./later.so expect_stub",
    ] {
        expect_steps(&fixture, &format!("{START_STEPS} {steps} finish_model"));
    }
}

#[test]
fn library_without_an_init_function_keeps_its_stub_of_mpi_init() {
    let fixture = create_load_order_fixture(Mpi::Mpich);
    compile_library(&fixture, &["-DSTUBS", "-DINITIALIZER", "-nostartfiles", "-osolver.so"]);
    // A second call of the real `MPI_Init` would fail.
    expect_steps(&fixture, "local:./model.so local:./solver.so start_solver start_model finish_model");
}

#[test]
fn library_without_an_init_function_runs_if_no_call_can_have_missed_its_stubs() {
    let fixture = create_solver_fixture("-nostartfiles");
    compile_source(&fixture, "gcc", "load_order.c", &["-DEMPTY", "-shared", "-olater.so"]);
    for loads in ["local:./solver.so local:./model.so", "local:./model.so local:./solver.so"] {
        expect_steps(&fixture, &format!("local:./stubs.so {loads} start_model expect_stub finish_model"));
    }
    for steps in ["lazy:./solver.so", "lazy:./solver.so local:./later.so expect_stub", "deep:./solver.so expect_stub"] {
        expect_steps(&fixture, &format!("{START_STEPS} {steps} finish_model"));
    }
}

/// `stubs.so` loads while the `dlopen` of the solver has not returned.
#[test]
fn nested_load_from_a_constructor_without_an_init_function_is_no_late_binding_of_stubs() {
    let fixture = create_load_order_fixture(Mpi::Mpich);
    for flags in [
        "-DOPENER -nostartfiles -oopener.so",
        "-DSTUBS -nostartfiles -oown_stubs.so",
        "-DSOLVER -Wl,--no-as-needed ./own_stubs.so ./opener.so -osolver.so",
    ] {
        compile_source(&fixture, "gcc", "load_order.c", &Vec::from_iter(flags.split(' ').chain(["-shared", "-fPIC"])));
    }
    expect_steps(&fixture, "local:./model.so start_model local:./solver.so expect_stub finish_model");
}

#[test]
fn library_without_an_init_function_spans_sites_with_deep_binding_after_initialization() {
    let fixture = create_load_order_fixture(Mpi::Mpich);
    let flags = ["-DSOLVER", "-shared", "-fPIC", "-nostartfiles", "-osolver.so"];
    compile_source(&fixture, &Mpi::Mpich.get_tool("mpicc"), "load_order.c", &flags);
    expect_steps(&fixture, &format!("{START_STEPS} deep:./solver.so expect_job finish_model"));
}

#[test]
fn reference_that_was_bound_before_mpi_became_global_keeps_its_stub() {
    let fixture = create_solver_fixture("-nostartfiles");
    let loads = "local:./solver.so global:./model.so";
    expect_steps(&fixture, &format!("{START_STEPS} {loads} expect_stub finish_model"));
    expect_steps(&fixture, &format!("local:./stubs.so local:./model.so {loads} start_model expect_stub finish_model"));
}

#[test]
fn library_that_loads_after_mpi_became_global_calls_the_real_function() {
    let steps = "local:./stubs.so global:./model.so start_model local:./solver.so expect_job finish_model";
    expect_steps(&create_solver_fixture("-nostartfiles"), steps);
    let steps = format!("{START_STEPS} global:./model.so local:./solver.so expect_job finish_model");
    expect_steps(&create_load_order_fixture(Mpi::Mpich), &steps);
}

#[test]
fn library_without_an_init_function_copies_the_address_of_its_stub() {
    let fixture = create_load_order_fixture(Mpi::Mpich);
    compile_solver(&fixture, &["-nostartfiles", "-DCOPIED_ADDRESS"]);
    for loads in ["local:./solver.so local:./model.so", "local:./model.so local:./solver.so"] {
        expect_steps(&fixture, &format!("local:./stubs.so {loads} start_model expect_stub finish_model"));
    }
    let load = "local:./solver.so expect_stub save_function unload";
    for steps in [
        format!("local:./model.so start_model {load}"),
        format!("local:./model.so {load} start_model"),
        format!("{load} local:./model.so start_model"),
    ] {
        expect_steps(&fixture, &format!("local:./stubs.so {steps} expect_stub_from_saved_function finish_model"));
    }
}

#[test]
fn destructor_of_a_library_without_an_init_function_keeps_its_lazy_stub() {
    let fixture = create_load_order_fixture(Mpi::Mpich);
    compile_solver(&fixture, &["-nostartfiles", "-DDESTRUCTOR"]);
    let outcome = expect_steps(&fixture, &format!("{START_STEPS} lazy:./solver.so unload finish_model"));
    assert_eq!(outcome.output.matches("the destructor's size is 1").count(), 4, "{}", outcome.output);
}

fn compile_library(fixture: &Fixture, flags: &[&str]) {
    compile_source(fixture, "gcc", "load_order.c", &[flags, &["-shared", "-fPIC"]].concat());
}

/// The 64 packages have 1,024 lazy references.
#[test]
fn many_lazy_references_keep_their_stubs() {
    let fixture = create_load_order_fixture(Mpi::Mpich);
    compile_library(&fixture, &["-DSIXTEEN_REFERENCES", "-Wl,-z,lazy", "-opackage.so"]);
    let directory = fixture.directory.path();
    let copy_package = |index| {
        std::fs::copy(directory.join("package.so"), directory.join(format!("package{index}.so"))).unwrap();
        format!("lazy:./package{index}.so")
    };
    let loads = Vec::from_iter((0..64).map(copy_package)).join(" ");
    expect_steps(&fixture, &format!("{loads} lazy:./solver.so {START_STEPS} expect_stub finish_model"));
    expect_steps(&fixture, &format!("{START_STEPS} {loads} lazy:./solver.so expect_stub finish_model"));
}

#[test]
fn plugin_with_deep_binding_may_unload_a_library_with_stubs() {
    let fixture = create_solver_fixture("-nostartfiles");
    for flag in ["-Wl,-z,lazy", "-Wl,-z,now", "-DOLD_VERSION"] {
        compile_library(&fixture, &["-DCLOSER", flag, "-ocloser.so"]);
        expect_steps(
            &fixture,
            &format!("deep:./closer.so {START_STEPS} local:./solver.so expect_stub unload finish_model"),
        );
    }
}

#[test]
fn dlclose_returns_while_loads_keep_failing() {
    let mut fixture = create_load_order_fixture(Mpi::Mpich);
    compile_library(&fixture, &["-DUNRESOLVED", "-ounresolved.so"]);
    compile_library(&fixture, &["-DFAILING_LOADER", "-otool.so"]);
    fixture.prologue = "export LD_PRELOAD=$PWD/tool.so:$LD_PRELOAD";
    let format_steps = |solver_steps| {
        format!(
            "local:./tool.so {START_STEPS} {solver_steps} start_failing_loads unload stop_failing_loads finish_model"
        )
    };
    expect_steps(&fixture, &format_steps("lazy:./solver.so"));
    compile_solver(&fixture, &["-nostartfiles"]);
    expect_steps(&fixture, &format_steps("local:./solver.so expect_stub"));
}

#[test]
fn wrapper_of_dlclose_may_precede_or_follow_the_preloaded_library() {
    let mut fixture = create_solver_fixture("-nostartfiles");
    compile_library(&fixture, &["-DCLOSE_WRAPPER", "-otool.so"]);
    for prologue in ["export LD_PRELOAD=$PWD/tool.so:$LD_PRELOAD", "export LD_PRELOAD=$LD_PRELOAD:$PWD/tool.so"] {
        fixture.prologue = prologue;
        let steps = "local:./stubs.so local:./model.so local:./solver.so start_model expect_stub unload finish_model";
        let outcome = expect_steps(&fixture, steps);
        assert!(outcome.output.matches("the tool has seen dlclose").count() >= 4, "{}", outcome.output);
    }
}

#[test]
fn dlclose_returns_under_a_wrapper_of_dlsym() {
    let mut fixture = create_load_order_fixture(Mpi::Mpich);
    compile_library(&fixture, &["-DLOOKUP_WRAPPER", "-otool.so"]);
    fixture.prologue = r#"LD_PRELOAD=$PWD/tool.so:$LD_PRELOAD "$0" local:./stubs.so unload > /dev/null || exit"#;
    expect_steps(&fixture, "local:./model.so start_model finish_model");
}

#[track_caller]
fn expect_child_success(step: &str) {
    let steps = format!("local:./model.so start_model finish_model {step}");
    let outcome = expect_steps(&create_load_order_fixture(Mpi::Mpich), &steps);
    assert_eq!(outcome.output.matches("the child's status is 0").count(), 4, "{}", outcome.output);
}

#[test]
fn forked_child_may_close_a_linked_library_and_exit_with_the_lock_of_the_object_list() {
    expect_child_success("close_linked_library_in_child");
}

#[test]
fn forked_child_may_close_a_loaded_library_with_the_lock_of_the_object_list() {
    expect_child_success("close_model_in_child");
}

/// Runs `steps` after `MPI_Finalize`, with a solver that has no `_init` and calls its stub of `MPI_Initialized`.
fn run_after_finalize(steps: &str) -> Outcome {
    let fixture = create_load_order_fixture(Mpi::Mpich);
    compile_solver(&fixture, &["-nostartfiles", "-DINITIALIZATION_QUERY"]);
    compile_library(&fixture, &["-DEMPTY", "-olater.so"]);
    fixture.run_program("", &Vec::from_iter(format!("{START_STEPS} finish_model {steps}").split(' ')))
}

#[test]
fn library_without_an_init_function_keeps_its_stubs_after_finalize() {
    for steps in [
        "local:./solver.so print_initialization",
        "local:./solver.so print_initialization exit_without_handlers",
        "lazy:./solver.so print_initialization unload",
        "lazy:./solver.so print_initialization local:./later.so",
    ] {
        let outcome = run_after_finalize(steps);
        let result_count = outcome.output.matches("the solver's flag is 0").count();
        assert!(outcome.exit_code == Some(0) && result_count == 4, "{}", outcome.output);
    }
}

#[test]
fn library_without_an_init_function_may_load_after_finalize_if_no_call_can_have_missed_its_stubs() {
    for steps in ["lazy:./solver.so", "deep:./solver.so expect_stub", "lazy:./solver.so local:./later.so expect_stub"] {
        let outcome = run_after_finalize(steps);
        assert!(outcome.exit_code == Some(0) && outcome.count_lines(" passed") == 4, "{}", outcome.output);
    }
}

#[test]
fn fork_handler_may_wait_for_a_call_of_another_thread() {
    let steps = "local:./model.so register_fork_handlers start_mutex_holder fork_children stop_poller finish_model";
    expect_steps(&create_load_order_fixture(Mpi::Mpich), steps);
}

/// The constructor of `locker.so` precedes the solver's `_init`. It and the destructor also call `dlclose`.
fn create_locker_fixture(mpi: Mpi) -> Fixture {
    let fixture = create_load_order_fixture(mpi);
    compile_source(&fixture, "gcc", "load_order.c", &["-DLOCKER", "-shared", "-fPIC", "-nostartfiles", "-olocker.so"]);
    compile_solver(&fixture, &["-Wl,--no-as-needed", "./locker.so"]);
    fixture
}

const HOLDER_STEPS: &str = "local:./stubs.so local:./model.so start_mutex_holder";

#[test]
fn constructor_may_wait_for_a_call_of_another_thread() {
    let steps = format!("{HOLDER_STEPS} query_rank local:./solver.so expect_stub unload stop_poller finish_model");
    expect_steps(&create_locker_fixture(Mpi::Mpich), &steps);
}

#[test]
fn constructor_may_wait_for_the_first_call_of_a_function_on_another_thread() {
    let mut fixture = create_locker_fixture(Mpi::Mpich);
    for prologue in ["", "export LD_PRELOAD=$LD_PRELOAD:libmpich.so.12"] {
        fixture.prologue = prologue;
        expect_steps(&fixture, &format!("{HOLDER_STEPS} local:./solver.so stop_poller finish_model"));
    }
}

#[test]
fn constructor_may_wait_for_the_first_call_of_a_function_that_has_a_stub() {
    let steps = format!("{HOLDER_STEPS} select_size_query local:./solver.so stop_poller finish_model");
    expect_steps(&create_locker_fixture(Mpi::Mpich), &steps);
}

/// The first call of a collective with array arguments searches the Fortran bindings for their sentinels.
#[test]
fn known_issue_first_call_of_a_fortran_binding_waits_for_a_constructor_on_another_thread() {
    let fixture = create_locker_fixture(Mpi::OpenMpi);
    let flags = ["-DMODEL", "-DFORTRAN_QUERY", "-shared", "-fPIC", "-omodel.so"];
    compile_source(&fixture, &Mpi::OpenMpi.get_tool("mpifort"), "load_order.c", &flags);
    let steps = format!("{HOLDER_STEPS} shorten_lock_timeout local:./solver.so stop_poller finish_model");
    let outcome = fixture.run_program("", &Vec::from_iter(steps.split(' ')));
    assert!(outcome.output.contains("SIGALRM"), "{}", outcome.output);
}

test_libraries!(calls_of_another_thread_disturb_neither_loads_nor_forks, [open_mpi, mpich], |mpi| {
    // Open MPI's `MPI_Init` moves its library into the global scope, so later libraries lose their stubs natively too.
    let loads = if mpi == Mpi::OpenMpi { "local:./solver.so" } else { "reload_solver" };
    let steps = format!("local:./model.so start_poller {loads} fork_children stop_poller finish_model");
    expect_steps(&create_load_order_fixture(mpi), &steps);
});

/// The model's constructor takes a native address.
#[test]
fn library_that_a_constructor_loads_without_the_hook_is_refused() {
    const SOURCE: &str = "linked_constructor.c";
    let mut fixture = create_gprof_fixture(Mpi::Mpich, &["-nostartfiles"], "./opener.so");
    add_library_without_symbols(&mut fixture, &HOOK_SYMBOLS);
    for site in SITES {
        compile_source(
            &fixture,
            "gcc",
            SOURCE,
            &["-Wl,--no-as-needed", "./opener.so", "./dependencies.so", "-o", site],
        );
    }
    let flags = ["-DOPENER", "-shared", "-fPIC", "-Wl,--no-as-needed", "./dependencies.so", "-oopener.so"];
    compile_source(&fixture, "gcc", SOURCE, &flags);
    expect_native_refusal(&fixture, &[]);
}

/// Builds `linked_constructor.c`: `model.so` with `model_flags`, and an executable for gprof that links `library`.
fn create_gprof_fixture(mpi: Mpi, model_flags: &[&str], library: &str) -> Fixture {
    const SOURCE: &str = "linked_constructor.c";
    let fixture = Fixture::new([mpi; 2], SOURCE, &["-c"]);
    let flags = [model_flags, &["-DLIBRARY", "-shared", "-fPIC", "-omodel.so"]].concat();
    compile_source(&fixture, &mpi.get_tool("mpicc"), SOURCE, &flags);
    compile_source(&fixture, "gcc", SOURCE, &["-DOPENER", "-shared", "-fPIC", "-oopener.so"]);
    compile_source(&fixture, "gcc", SOURCE, &["-DTRACER", "-shared", "-fPIC", "-otracer.so"]);
    for site in SITES {
        compile_source(&fixture, "gcc", SOURCE, &["-pg", library, "-Wl,--allow-shlib-undefined", "-o", site]);
    }
    fixture
}

test_libraries!(function_that_a_constructor_resolves_spans_sites_under_gprof, |mpi| {
    for library in ["./model.so", "./opener.so"] {
        create_gprof_fixture(mpi, &[], library).expect_success("", &[]);
    }
});

test_libraries!(constructor_may_initialize_under_gprof, |mpi| {
    create_gprof_fixture(mpi, &["-DEARLY_INIT"], "./model.so").expect_success("", &[]);
});

#[test]
fn each_rank_writes_its_profile_under_gprof() {
    let mut fixture = Fixture::new([Mpi::Mpich; 2], "topologies.c", &["-pg", "-fno-inline"]);
    fixture.prologue = "export GMON_OUT_PREFIX=$PWD/profile";
    fixture.expect_success("", &[]);
    let paths = std::fs::read_dir(&fixture.directory).unwrap().map(|entry| entry.unwrap().path());
    let profile_paths = Vec::from_iter(paths.filter(|path| path.file_stem().is_some_and(|stem| stem == "profile")));
    assert_eq!(profile_paths.len(), 4, "{profile_paths:?}");
    for path in profile_paths {
        let report = run_tool(Command::new("gprof").arg("-p").arg(fixture.directory.path().join(SITES[0])).arg(path));
        assert!(report.contains("finish_test"), "{report}");
    }
}

#[test]
fn constructor_with_dlsym_is_refused_if_a_tracer_hides_the_hook_under_gprof() {
    for flags in [&[][..], &["-DEARLY_INIT"]] {
        let mut fixture = create_gprof_fixture(Mpi::Mpich, flags, "./model.so");
        fixture.prologue = "export LD_PRELOAD=$PWD/tracer.so:$LD_PRELOAD";
        expect_refusal(&fixture, &[], "constructors ran before the MPI library was redirected");
        fixture.prologue = "export LD_PRELOAD=$LD_PRELOAD:$PWD/tracer.so";
        fixture.expect_success("", &[]);
    }
}

#[test]
fn program_without_dlsym_runs_if_a_tracer_hides_the_hook_under_gprof() {
    let mut fixture = Fixture::new([Mpi::Mpich; 2], "topologies.c", &["-pg"]);
    compile_source(&fixture, "gcc", "linked_constructor.c", &["-DTRACER", "-shared", "-fPIC", "-otracer.so"]);
    fixture.prologue = "export LD_PRELOAD=$PWD/tracer.so:$LD_PRELOAD";
    fixture.expect_success("", &[]);
}

/// The library's copy has `DF_1_INITFIRST` in `DT_FLAGS_1`, as on the processors that have no `_init`.
#[test]
#[cfg(target_endian = "little")]
fn first_constructor_redirects_mpi_if_no_init_function_calls_the_hook() {
    let mut fixture = create_gprof_fixture(Mpi::Mpich, &[], "./model.so");
    fixture.prologue = r#"copy=$PWD/libfarlink_mpi-$FARLINK_SITE-$PMI_RANK.so
        LC_ALL=C sed 's/\(\xfb\xff\xff\x6f\x00\x00\x00\x00\)\x01/\1\x21/' "$LD_PRELOAD" > "$copy"
        export LD_PRELOAD=$PWD/tracer.so:$copy"#;
    fixture.expect_success("", &[]);
}

#[test]
fn weak_reference_to_a_function_that_the_library_lacks_is_null() {
    const SOURCE: &str = "weak_reference.c";
    Fixture::new([Mpi::OpenMpi; 2], SOURCE, &["-fPIC"]).expect_success("", &[]);
    let fixture = create_load_order_fixture(Mpi::OpenMpi);
    compile_source(&fixture, &Mpi::OpenMpi.get_tool("mpicc"), SOURCE, &["-DMODULE", "-shared", "-fPIC", "-oweak.so"]);
    expect_steps(&fixture, "local:./model.so start_model local:./weak.so expect_native_functions finish_model");
}

#[test]
fn unloaded_library_deregisters_its_transactional_functions() {
    let fixture = create_load_order_fixture(Mpi::Mpich);
    compile_library(&fixture, &["-DTRANSACTION_RUNTIME", "-oruntime.so"]);
    compile_library(&fixture, &["-DTRANSACTION", "-fgnu-tm", "-otransaction.so"]);
    let steps = "global:./runtime.so local:./model.so start_model local:./transaction.so unload finish_model";
    let outcome = expect_steps(&fixture, steps);
    assert_eq!(outcome.output.matches("a table is deregistered").count(), 4, "{}", outcome.output);
}
