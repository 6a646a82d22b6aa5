//! `farlink check --program`, and the MPI library in `PATH`. The tests need Debian's Open MPI and MPICH.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use tempfile::TempDir;

const PLAIN_SOURCE: &str = "#include <mpi.h>
#include <stdio.h>
int main(void) { fopen(\"started\", \"w\"); MPI_Init(0, 0); return MPI_Finalize(); }";
const FORTRAN_SOURCE: &str = "program model
  use BINDING
  HANDLE :: file
  integer :: error
  call MPI_Init(error)
  call MPI_File_open(MPI_COMM_WORLD, 'x', MPI_MODE_RDONLY, MPI_INFO_NULL, file, error)
end";
/// An MPI library with an ABI of its own.
const FOREIGN_LIBRARY_SOURCE: &str = "int PMPI_Init(void *count, void *arguments) { return 0; }
int MPI_Init(void *count, void *arguments) { return PMPI_Init(count, arguments); }
int MPI_Finalize(void) { return 0; }
int PMPI_Get_version(int *major, int *minor) { *major = 3; *minor = 1; return 0; }";
const FOREIGN_HEADER: &str = "int MPI_Init(void *, void *); int MPI_Finalize(void);";

/// Returns a directory with `files`, in which the shell `script` has run.
#[track_caller]
fn build_files(files: &[(&str, &str)], script: &str) -> TempDir {
    let directory = TempDir::new().unwrap();
    files.iter().for_each(|(name, text)| fs::write(directory.path().join(name), text).unwrap());
    let output = Command::new("sh").args(["-ec", script]).current_dir(&directory).output().unwrap();
    assert!(output.status.success(), "{script}: {output:?}");
    directory
}

/// Runs `farlink check` with the directory first in `PATH`. Each of `expected` is a line's first word and more of its text.
#[track_caller]
fn assert_check(directory: &TempDir, arguments: &str, expected: &[(&str, &str)]) -> String {
    let mut command = Command::new(env!("CARGO_BIN_EXE_farlink"));
    command.arg("check").args(arguments.split(' ')).current_dir(directory).env_remove("FARLINK_CONFIG");
    command.env("PATH", format!("{}:{}", directory.path().display(), std::env::var("PATH").unwrap()));
    // Concurrent tests must not share Open MPI's session directory.
    let output = command.env("TMPDIR", directory.path()).output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    for (outcome, part) in expected {
        assert!(
            text.lines().any(|line| line.starts_with(outcome) && line.contains(part)),
            "no {outcome} {part:?} in:\n{text}"
        );
    }
    let has_failure = expected.iter().any(|(outcome, _)| *outcome == "FAILURE");
    assert_eq!(output.status.code(), Some(has_failure.into()), "{text}");
    text
}

#[test]
fn supported_library_is_named_and_the_program_does_not_run() {
    for (suffix, description) in [("openmpi", "with the Open MPI ABI"), ("mpich", "with the MPICH ABI")] {
        let directory = build_files(&[("model.c", PLAIN_SOURCE)], &format!("mpicc.{suffix} model.c -o model"));
        for arguments in ["--program ./model", "--program model"] {
            assert_check(&directory, arguments, &[("OK", description), ("OK", "imports no function that is refused")]);
        }
        assert!(!directory.path().join("started").exists());
    }
}

#[test]
fn refused_functions_of_each_fortran_binding_are_listed() {
    for suffix in ["openmpi", "mpich"] {
        for flags in ["-DBINDING=mpi -DHANDLE=integer", "-DBINDING=mpi_f08 '-DHANDLE=type(MPI_File)'"] {
            let script = format!("mpifort.{suffix} {flags} model.F90 -o model");
            let directory = build_files(&[("model.F90", FORTRAN_SOURCE)], &script);
            let text = assert_check(&directory, "--program ./model", &[("WARNING", "within one: MPI_File_open")]);
            assert!(text.matches("WARNING").count() == 1 && !text.contains("MPI_Win"), "{script}: {text}");
        }
    }
}

#[test]
fn refused_functions_of_a_library_of_the_program_are_listed() {
    let library = "#include <mpi.h>\nint open_window(MPI_Win *window) { return MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, window); }";
    let directory = build_files(
        &[("io.c", library), ("model.c", "int open_window(void *); int main(void) { return open_window(0); }")],
        "mkdir 'my lib'; mpicc.mpich -shared -fPIC io.c -o 'my lib/libio.so'
         cc model.c '-Lmy lib' -lio '-Wl,-rpath,$ORIGIN/my lib' -o model; cp model unlinked; mkdir moved; mv unlinked moved",
    );
    assert_check(&directory, "--program ./model", &[("OK", "MPICH ABI"), ("WARNING", "libio.so imports functions")]);
    assert_check(&directory, "--program moved/unlinked", &[("FAILURE", "does not find libio.so")]);
}

#[test]
fn statically_linked_mpi_fails_with_and_without_symbols() {
    let files = [
        ("mpi.c", &*format!("{FOREIGN_LIBRARY_SOURCE} const char *name = \"MPI_Init\";")),
        ("mpi.h", FOREIGN_HEADER),
        ("model.c", PLAIN_SOURCE),
    ];
    for flags in ["", "-s", "-rdynamic", "-static -s"] {
        let directory = build_files(&files, &format!("cc -I. {flags} model.c mpi.c -o model"));
        assert_check(&directory, "--program ./model", &[("FAILURE", "links MPI statically")]);
    }
}

/// Like a program that finds MPI with `dlsym`, this one imports `dlsym` and links no shared MPI library.
#[test]
fn statically_linked_mpich_fails_although_the_program_uses_dlsym() {
    let source = "#include <dlfcn.h>\n#include <mpi.h>\nint main(void) { return MPI_Init(0, 0) || dlsym(0, \"f\"); }";
    let script = "mpicc.mpich -s model.c -l:libmpich.a -lucp -lucs -lhwloc -lm -Wl,--as-needed -o model";
    let directory = build_files(&[("model.c", source)], script);
    assert_check(&directory, "--program ./model", &[("FAILURE", "links MPI statically")]);
}

#[test]
fn program_that_finds_mpi_with_dlsym_is_reported_as_untested() {
    let source = "#include <dlfcn.h>
int main(int count, char **arguments) { return !dlsym(dlopen(arguments[1], RTLD_NOW), \"MPI_Init\"); }";
    let directory = build_files(&[("model.c", source)], "cc model.c -o model");
    assert!(!assert_check(&directory, "--program ./model", &[("WARNING", "pass that library")]).contains("OK "));
}

#[test]
fn mpi_library_itself_is_identified() {
    let script = "for name in libmpich.so.12 libmpi.so.40; do ln -s $(cc -print-file-name=$name) .; done
        cc -shared -fPIC mpi.c -o libmpi.so.1; cp libmpi.so.1 module.so";
    let source = format!("#include <stdio.h>\n{FOREIGN_LIBRARY_SOURCE} int print_name(void) {{ return puts(\"x\"); }}");
    let directory = build_files(&[("mpi.c", &source)], script);
    assert_check(&directory, "--program ./libmpich.so.12", &[("OK", "with the MPICH ABI")]);
    assert_check(&directory, "--program ./libmpi.so.40", &[("OK", "with the Open MPI ABI")]);
    assert_check(&directory, "--program ./libmpi.so.1", &[("FAILURE", "is not supported")]);
    assert_check(&directory, "--program ./module.so", &[("FAILURE", "links MPI statically")]);
}

#[test]
fn unsupported_library_fails_for_a_program_and_for_the_site() {
    let compiler = "#!/bin/sh\nexec cc \"$@\" -I\"${0%/*}\" -L\"${0%/*}\" -lvendor -Wl,-rpath,\"${0%/*}\"";
    let files =
        [("mpi.c", FOREIGN_LIBRARY_SOURCE), ("mpi.h", FOREIGN_HEADER), ("model.c", PLAIN_SOURCE), ("mpicc", compiler)];
    let script = format!(
        "cc -shared -fPIC mpi.c -o libvendor.so; chmod +x mpicc; $PWD/mpicc model.c -o model
         {} init --site ocean:1:127.0.0.1:$PORT --site land:1",
        env!("CARGO_BIN_EXE_farlink")
    );
    // The port belongs to this test, and no relay answers on it.
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let directory = build_files(
        &files,
        &script.replace("$PORT", &format!("{}/127.0.0.1:1", listener.local_addr().unwrap().port())),
    );
    assert_check(&directory, "--program ./model", &[("FAILURE", "libvendor.so) is not supported")]);
    let site_arguments = "--config job.toml --site ocean --request-timeout 100ms";
    let text = assert_check(&directory, site_arguments, &[("FAILURE", "libvendor.so) is not supported")]);
    assert!(text.contains("the mpicc in PATH") && !text.contains("OK      mpirun"), "{text}");
}

#[test]
fn files_that_cannot_be_judged_are_never_ok() {
    let directory = build_files(
        &[("script", "#!/bin/sh\n"), ("text", "ocean\n"), ("plain.c", "int main(void) {}")],
        "cc plain.c -o plain",
    );
    fs::set_permissions(directory.path().join("script"), fs::Permissions::from_mode(0o755)).unwrap();
    for (name, outcome, part) in [
        ("script", "WARNING", "it is a script"),
        ("plain", "WARNING", "links no MPI library"),
        ("text", "FAILURE", "not an ELF executable"),
        ("absent", "FAILURE", "No such file"),
    ] {
        assert!(!assert_check(&directory, &format!("--program ./{name}"), &[(outcome, part)]).contains("OK "));
    }
}

#[test]
fn imports_of_the_cpp_bindings_are_not_listed() {
    for suffix in ["openmpi", "mpich"] {
        let source = "#include <mpi.h>\nint main() { MPI::Init(); MPI::COMM_WORLD.Barrier(); MPI::Finalize(); }";
        let directory = build_files(&[("model.cpp", source)], &format!("mpicxx.{suffix} model.cpp -o model"));
        let text = assert_check(&directory, "--program ./model", &[("OK", "ABI")]);
        assert!(!text.contains("its library"), "{text}");
    }
}

#[test]
fn check_fails_a_program_that_the_loader_refuses() {
    let source = format!("{PLAIN_SOURCE}\nint get_value(void); int call_library(void) {{ return get_value(); }}");
    let directory = build_files(
        &[("value.c", "int get_value(void) { return 0; }"), ("model.c", &source)],
        "build_library() { echo \"$1 { global: *; };\" > map; cc -shared -fPIC -Wl,--version-script=map value.c -o libvalue.so; }
         build_library NEW; mpicc.mpich model.c -L. -lvalue '-Wl,-rpath,$ORIGIN' -o versioned; build_library OLD
         mpicc.mpich model.c value.c -Wl,--dynamic-linker=/missing/ld.so -o foreign
         ./versioned 2>&1 | grep 'NEW. not found'; ./foreign || test $? = 127",
    );
    assert_check(&directory, "--program ./versioned", &[("FAILURE", "`NEW' not found")]);
    assert_check(&directory, "--program ./foreign", &[("FAILURE", "interpreter \"/missing/ld.so\" does not exist")]);
}

/// Checks a program that lacks a symbol version. `file_command` creates its interpreter from the system's.
fn check_with_interpreter(file_command: &str, expected_finding: (&str, &str)) {
    let source = format!("{PLAIN_SOURCE}\nint get_value(void); int call_library(void) {{ return get_value(); }}");
    let script = format!(
        "build_library() {{ echo \"$1 {{ global: *; }};\" > map; cc -shared -fPIC -Wl,--version-script=map value.c -o libvalue.so; }}
         build_library NEW; mpicc.mpich model.c -L. -lvalue '-Wl,-rpath,$ORIGIN' -o model; build_library OLD
         {file_command} \"$(patchelf --print-interpreter model)\" ld.so; patchelf --set-interpreter \"$PWD/ld.so\" model"
    );
    let directory = build_files(&[("value.c", "int get_value(void) { return 0; }"), ("model.c", &source)], &script);
    assert_check(&directory, "--program ./model", &[expected_finding]);
}

/// The interpreter is a copy of the system's, and stands for one that has other default directories.
#[test]
fn check_does_not_judge_symbol_versions_for_a_program_with_its_own_interpreter() {
    check_with_interpreter("cp", ("OK", "MPICH ABI"));
}

#[test]
fn check_judges_symbol_versions_behind_another_path_of_the_system_interpreter() {
    check_with_interpreter("ln -s", ("FAILURE", "`NEW' not found"));
}
