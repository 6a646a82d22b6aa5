//! Compares the table of exported functions with the native headers.

use std::collections::HashMap;
use std::process::Command;

use crate::fixture::{Mpi, run_tool};

const TABLE: &str = include_str!("../../../crates/farlink-mpi/functions.txt");

/// Returns the name and the parameters of each function in the implementation's headers.
fn list_prototypes(implementation: Mpi) -> Vec<(String, Vec<String>)> {
    let mut command = Command::new(implementation.get_tool("mpicc"));
    command.args(["-E", "-P", "-DOMPI_OMIT_MPI1_COMPAT_DECLS=0", "-include", "mpi.h"]);
    if matches!(implementation, Mpi::OpenMpi) {
        command.args(["-include", "mpi-ext.h"]);
    }
    let header = run_tool(command.args(["-x", "c", "/dev/null"])).split_whitespace().collect::<Vec<_>>().join(" ");
    let parse_prototype = |statement: &str| {
        let (head, tail) = statement[statement.find(" MPI")?..].split_once(')')?.0.rsplit_once('(')?;
        let name = head
            .split_whitespace()
            .last()
            .filter(|name| (name.starts_with("MPI_") || name.starts_with("MPIX_")) && !statement.contains("typedef"))?;
        Some((
            name.to_owned(),
            tail.split(',')
                .map(|parameter| parameter.trim().to_owned())
                .filter(|parameter| parameter != "void")
                .collect(),
        ))
    };
    header.split(';').filter_map(parse_prototype).collect()
}

/// A function that is missing from the table would act on one site only.
#[test]
fn table_covers_every_function_that_takes_a_translated_handle() {
    let rows =
        TABLE.lines().filter(|line| line.starts_with("MPI")).map(|line| line.split_whitespace().collect::<Vec<_>>());
    let rows: HashMap<&str, Vec<&str>> = rows.map(|fields| (fields[0], fields)).collect();
    for implementation in [Mpi::OpenMpi, Mpi::Mpich] {
        let prototypes = list_prototypes(implementation);
        assert!(prototypes.len() > 400, "{implementation:?} has {} prototypes", prototypes.len());
        for (name, parameters) in prototypes {
            let takes_handle = |parameter: &String| {
                let is_value = ["Comm", "Group", "Request", "Message"]
                    .iter()
                    .any(|kind| parameter.starts_with(&format!("MPI_{kind} ")));
                is_value && !parameter.contains('*')
            };
            let Some(row) = rows.get(name.strip_suffix("_c").unwrap_or(&name)) else {
                assert!(
                    !parameters.iter().any(takes_handle),
                    "{name} of {implementation:?} is missing from functions.txt"
                );
                continue;
            };
            assert_eq!(row[1], parameters.len().to_string(), "the argument count of {name}");
            assert!(row[2] == "_c" || !name.ends_with("_c"), "{name} is missing from functions.txt");
            if ["refuse_comm", "refuse_connection"].contains(&row[3]) {
                assert!(
                    parameters[row[4].parse::<usize>().unwrap()].starts_with("MPI_Comm "),
                    "the communicator of {name}"
                );
            }
        }
    }
}
