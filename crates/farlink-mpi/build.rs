//! Generates the exported symbols from `functions.txt`.

use std::fmt::Write;
use std::path::Path;
use std::{env, fs};

fn main() {
    println!("cargo::rerun-if-changed=functions.txt");
    let table = fs::read_to_string("functions.txt").expect("cannot read functions.txt");
    let mut code = String::new();
    let mut exports = String::new();
    for line in table.lines().filter(|line| !line.is_empty() && !line.starts_with('#')) {
        let fields: Vec<&str> = line.split_whitespace().collect();
        let [name, argument_count, variant, action, operands @ ..] = &fields[..] else {
            panic!("malformed row: {line}")
        };
        let argument_count: usize = argument_count.parse().expect("the second column is the argument count");
        let body = match *action {
            "native" => continue,
            "without_arguments" => format!("{}(call)", operands[0]),
            "refuse_comm" | "refuse_connection" | "refuse_group" | "refuse_requests" => {
                format!("call.{action}(&[{}])", operands.join(", "))
            }
            "run_blocking" | "start_request" | "create_persistent_request" => {
                // The later forms append a request, and the persistent form also an info, to the blocking arguments.
                let extra_count = usize::from(*action != "run_blocking") + usize::from(action.starts_with("create"));
                let decode = |index: usize| format!("decode!(call, {index}), ");
                let arguments: String = (0..argument_count - extra_count).map(decode).collect();
                let request = if extra_count > 0 { decode(argument_count - 1) } else { String::new() };
                format!("{}({arguments})?.{action}({request})", operands[0])
            }
            handler => {
                let arguments: String = (0..argument_count).map(|index| format!(", decode!(call, {index})")).collect();
                format!("{handler}(call{arguments})")
            }
        };
        for suffix in ["", "_c"].into_iter().filter(|suffix| suffix.is_empty() || suffix == variant) {
            let name = format!("{name}{suffix}");
            // Open MPI's Fortran bindings and MPICH's `mpi_f08` call the profiling names.
            let has_profiling_name = name.starts_with("MPI_") || name.starts_with("MPIX_");
            let native_name = if has_profiling_name { format!("P{name}") } else { name.clone() };
            let symbols = if has_profiling_name { vec![&name, &native_name] } else { vec![&name] };
            let words: Vec<String> = (0..argument_count).map(|index| format!("word{index}")).collect();
            let parameters: String = words.iter().map(|word| format!("{word}: usize, ")).collect();
            let (words, is_large) = (words.join(", "), !suffix.is_empty());
            writeln!(code, "static {name}_NATIVE: Symbol = Symbol::new(c\"{native_name}\");").unwrap();
            writeln!(
                code,
                "#[inline(never)] unsafe extern \"C-unwind\" fn serve_{name}({parameters}) -> i32 {{ unsafe {{ \
                 Call::new(\"{name}\", &{name}_NATIVE, {is_large}, &[{words}]).run_handler(|call| {body}) }} }}"
            )
            .unwrap();
            let shortcut = operands.iter().find(|operand| operand.starts_with("shortcut::"));
            let attempt = shortcut.map_or(String::new(), |shortcut| {
                format!("if let Some(code) = {shortcut}(&{name}_NATIVE, [{words}]) {{ return code; }}")
            });
            for symbol in symbols {
                writeln!(
                    code,
                    "#[unsafe(no_mangle)] unsafe extern \"C-unwind\" fn {symbol}({parameters}) -> i32 {{ unsafe {{ \
                     {attempt} serve_{name}({words}) }} }}"
                )
                .unwrap();
                writeln!(exports, "({symbol} as *const (), &{name}_NATIVE),").unwrap();
            }
        }
    }
    writeln!(code, "pub fn list_exports() -> Vec<(*const (), &'static Symbol)> {{ vec![{exports}] }}").unwrap();
    let output_path = Path::new(&env::var_os("OUT_DIR").expect("Cargo sets OUT_DIR")).join("exports.rs");
    fs::write(output_path, code).expect("cannot write exports.rs");
}
