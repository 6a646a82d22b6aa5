//! Generates the exported symbols from `functions.txt`.

use std::fmt::Write;
use std::path::Path;
use std::{env, fs};

/// The collectives with array arguments, each with the parameters of its blocking form. See `src/handlers/fortran.rs`.
const FORTRAN_PARAMETERS: [(&str, &str); 9] = [
    ("distribution::gather_varying", "Buffer Integer Type Buffer Array Array Type Integer Comm"),
    ("distribution::scatter_varying", "Buffer Array Array Type Buffer Integer Type Integer Comm"),
    ("distribution::all_gather_varying", "Buffer Integer Type Buffer Array Array Type Comm"),
    ("distribution::exchange_varying", "Buffer Array Array Type Buffer Array Array Type Comm"),
    ("distribution::exchange_typed", "Buffer Array Array InputTypes Buffer Array Array OutputTypes Comm"),
    ("reduction::reduce_scatter_varying", "Buffer Buffer Array Type Op Comm"),
    ("neighborhood::gather_varying", "Buffer Integer Type Buffer Array Array Type Comm"),
    ("neighborhood::exchange_varying", "Buffer Array Array Type Buffer Array Array Type Comm"),
    ("neighborhood::exchange_typed", "Buffer Array Array DestinationTypes Buffer Array Array SourceTypes Comm"),
];

/// One row of the table.
struct Function<'a> {
    name: &'a str,
    argument_count: usize,
    action: &'a str,
    operands: &'a [&'a str],
    tracker: Option<&'a str>,
}

/// Returns the parameter list and the argument list of a function of `count` words.
fn format_words(count: usize) -> (String, String) {
    let format_list = |suffix: &str| (0..count).map(|index| format!("word{index}{suffix}, ")).collect();
    (format_list(": usize"), format_list(""))
}

fn write_export(code: &mut String, symbol: &str, parameters: &str, body: &str) {
    let head = "#[unsafe(no_mangle)] unsafe extern \"C-unwind\" fn";
    writeln!(code, "{head} {symbol}({parameters}) -> i32 {{ unsafe {{ {body} }} }}").unwrap();
}

/// Returns the statement that passes the call to a linked tool.
fn format_tool_call(profiling_name: &str, words: &str) -> String {
    format!(
        "static TOOL: ToolHook = ToolHook::new(c\"{profiling_name}\"); \
         if let Some(address) = TOOL.find_address() {{ return call_address(address, &[{words}]); }}"
    )
}

impl Function<'_> {
    /// Returns the parameters that a collective's form appends to those of the blocking form.
    fn list_form_parameters(&self) -> &'static [&'static str] {
        match self.action {
            "start_request" => &["Request"],
            "create_persistent_request" => &["Info", "Request"],
            _ => &[],
        }
    }

    fn takes_request(&self) -> bool {
        let is_request_handler = self.action.starts_with("completion::") || self.action.starts_with("request::");
        (is_request_handler && !self.action.contains("file_polls")) || self.action.contains("_claimed")
    }

    /// Returns the expression that serves `call`.
    fn format_body(&self) -> String {
        let Self { argument_count, action, operands, .. } = *self;
        let decode = |index: usize| format!("decode!(call, {index}), ");
        match action {
            "forward" => "call.forward_natively()".into(),
            "without_arguments" => format!("{}(call)", operands[0]),
            "refuse_comm" | "refuse_connection" | "refuse_group" => {
                format!("call.{action}(&[{}])", operands.join(", "))
            }
            "run_blocking" | "start_request" | "create_persistent_request" => {
                let extra_count = self.list_form_parameters().len();
                let arguments: String = (0..argument_count - extra_count).map(decode).collect();
                let request = if extra_count > 0 { decode(argument_count - 1) } else { String::new() };
                format!("{}({arguments})?.{action}({request})", operands[0])
            }
            handler => {
                let is_constructor = self.tracker.is_some_and(|tracker| tracker.contains("_constructor"));
                let hook =
                    if is_constructor { ".inspect_err(checkpoint_deadline::record_constructor_error)" } else { "" };
                format!("{handler}(call, {}){hook}", (0..argument_count).map(decode).collect::<String>())
            }
        }
    }

    /// Returns the statements that give the size of the call's data to `src/failure/transfer_time.rs`.
    fn format_transfer_record(&self, is_large: &str) -> String {
        let is_collective = matches!(self.action, "run_blocking" | "start_request" | "create_persistent_request");
        let handler = if is_collective { self.operands[0] } else { self.action };
        let (module, function) =
            handler.split("::<").next().and_then(|path| path.rsplit_once("::")).unwrap_or_default();
        let last_comm = || Some(self.argument_count - self.list_form_parameters().len() - 1);
        // The indexes of the counts, each of which precedes its datatype, and the index of the communicator.
        let (method, count_indexes, comm_index): (_, &[usize], _) = match (module, function) {
            ("point_to_point", _) => ("record_message", &[1], Some(5)),
            (_, "exchange_messages" | "start_exchange") => ("record_message", &[1, 6], Some(10)),
            (_, "exchange_in_place" | "start_exchange_in_place") => ("record_message", &[1], Some(7)),
            (_, "receive_claimed" | "start_claimed_receive") => ("record_message", &[1], None),
            _ if !is_collective || function == "enter_barrier" => return String::new(),
            (_, "broadcast_buffer") => ("record_message", &[1], last_comm()),
            (_, "gather_uniform" | "scatter_uniform" | "all_gather_uniform" | "exchange_uniform") => {
                ("record_blocks", &[1, 4], last_comm())
            }
            (_, "gather_varying" | "all_gather_varying") => ("record_blocks", &[1], last_comm()),
            (_, "scatter_varying") => ("record_blocks", &[5], last_comm()),
            (_, "exchange_varying" | "exchange_typed" | "reduce_scatter_varying") => ("", &[], last_comm()),
            (_, "reduce_scatter_uniform") => ("record_blocks", &[2], last_comm()),
            ("reduction", _) => ("record_message", &[2], last_comm()),
            _ => panic!("the size of the data of {} is not described", self.name),
        };
        let is_request =
            [self.action, function].iter().any(|name| name.starts_with("start_") || name.starts_with("create_"))
                || self.action.contains("BUFFERED");
        let comm = comm_index.map_or("None".into(), |index| format!("Some(word{index})"));
        let transfer = format!("crate::failure::transfer_time::Transfer {{ comm: {comm}, is_request: {is_request} }}");
        let format_record = |index: &usize| {
            format!("{transfer}.{method}(super::call::decode_count(word{index}, {is_large}), word{});", index + 1)
        };
        match count_indexes {
            [] => format!("{transfer}.record_unknown_size();"),
            _ => count_indexes.iter().map(format_record).collect(),
        }
    }

    /// Returns the call of the function's tracker in `src/failure/call_activity.rs` with `body`, or `body` if it has none.
    fn format_tracked_body(&self, export: &str, body: String) -> String {
        let comm_index = || self.argument_count - self.list_form_parameters().len() - 1;
        let op_index = || comm_index() - 1 - usize::from(self.operands[0] == "reduction::reduce_to_root");
        let is_reduction = self.operands.first().is_some_and(|handler| handler.starts_with("reduction::"));
        let tracker = match self.action {
            "run_blocking" if is_reduction => Some(format!("track_reduction:{}:{}", op_index(), comm_index())),
            "run_blocking" => Some(format!("track_collective:{}", comm_index())),
            "start_request" | "create_persistent_request" if is_reduction => {
                Some(format!("track_reduction_request:{}", op_index()))
            }
            "start_request" => Some("track_start".into()),
            _ => self.tracker.map(str::to_owned),
        };
        let Some(tracker) = tracker else { return body };
        let mut parts = tracker.split(':');
        let name = parts.next().expect("a split has a first part");
        let words: String = parts.map(|index| format!("word{index}, ")).collect();
        format!("call_activity::{name}(&{export}.function, {words} || {{ {body} }})")
    }

    /// Appends the C function with `suffix` and the unique `index` to `code`.
    fn write_c_function(&self, suffix: &str, index: usize, code: &mut String) {
        let (name, body, is_large) = (format!("{}{suffix}", self.name), self.format_body(), !suffix.is_empty());
        let has_profiling_name = name.starts_with("MPI_") || name.starts_with("MPIX_");
        let native_name = if has_profiling_name { format!("P{name}") } else { name.clone() };
        let (parameters, words) = format_words(self.argument_count);
        // A ready send may be a standard one. It must be, because a wildcard receive is not posted natively.
        let target_name = native_name.replace("Rsend", "Send").replace("Irsend", "Isend");
        let export = format!("{name}_EXPORT");
        let takes_request = self.takes_request();
        writeln!(
            code,
            "static {export}: Export = Export {{ native: Symbol::new(c\"{target_name}\"), takes_request: {takes_request}, \
             function: Function {{ name: \"{name}\", index: {index}, describe_wait: call_activity::describe_wait }} }}; \
             const _: () = assert!({index} < MAX_FUNCTION_COUNT);"
        )
        .unwrap();
        writeln!(
            code,
            "#[inline(never)] unsafe extern \"C-unwind\" fn serve_{name}({parameters}) -> i32 {{ unsafe {{ \
             Call::new(&{export}, {is_large}, &[{words}]).run_handler(|call| {body}) }} }}"
        )
        .unwrap();
        let shortcut = self.operands.iter().find(|operand| operand.starts_with("shortcut::"));
        let attempt = shortcut.map_or(String::new(), |shortcut| {
            format!("if let Some(code) = {shortcut}(&{export}.native, [{words}]) {{ return code; }}")
        });
        // Tools, Open MPI's Fortran bindings and MPICH's `mpi_f08` call the profiling names.
        let public_symbol = has_profiling_name.then(|| (&name, format_tool_call(&native_name, &words)));
        for (symbol, tool_call) in public_symbol.into_iter().chain([(&native_name, String::new())]) {
            let record = self.format_transfer_record(&is_large.to_string());
            let body = self.format_tracked_body(&export, format!("{record} {attempt} serve_{name}({words})"));
            let body = format!("{tool_call}\n{body}");
            write_export(code, symbol, &parameters, &body);
        }
    }

    /// Appends the Fortran function to `code` if Farlink replaces Open MPI's.
    fn write_fortran_function(&self, code: &mut String) {
        if self.name == "MPI_Waitall" {
            let format_call = |words: &str| format!("fortran_wait::serve_wait(&NEXT, PMPI_Waitall, [{words}])");
            return self.write_fortran_symbols(format_call, code);
        }
        let Some((_, kinds)) = FORTRAN_PARAMETERS.iter().find(|row| self.operands.first() == Some(&row.0)) else {
            return;
        };
        let kinds = kinds.split(' ').chain(self.list_form_parameters().iter().copied());
        let kinds: String = kinds.map(|kind| format!("Parameter::{kind}, ")).collect();
        let (name, body) = (self.name, self.format_body());
        let export = format!("{name}_EXPORT");
        let record = self.format_transfer_record("is_large");
        let body = format!("{record} Call::new(&{export}, is_large, words).run_handler(|call| {body})");
        let (body, (_, names)) = (self.format_tracked_body(&export, body), format_words(self.argument_count));
        writeln!(
            code,
            "#[allow(unused_variables)] static {name}_BINDING: Binding = Binding {{ parameters: &[{kinds}], \
             serve: |is_large, words| unsafe {{ let [{names}] = *words else {{ unreachable!() }}; {body} }} }};"
        )
        .unwrap();
        self.write_fortran_symbols(|words| format!("{name}_BINDING.serve_call(&NEXT, &[{words}])"), code);
    }

    /// Appends a function with the body from `format_call` to `code`, under each Fortran name that Open MPI has for it.
    fn write_fortran_symbols(&self, format_call: impl Fn(&str) -> String, code: &mut String) {
        let (name, lower_name) = (self.name, self.name.to_lowercase());
        // The last argument is the error code. The caller ignores the result.
        let (parameters, words) = format_words(self.argument_count + 1);
        let call = format_call(&words);
        let mut write_symbol = |symbol: &str, tool_call: &str| {
            let body = format!("{tool_call} static NEXT: NativeBinding = NativeBinding::new(c\"{symbol}\"); {call}");
            write_export(code, symbol, &parameters, &body);
        };
        // `mpi_f08` calls this name.
        write_symbol(&format!("o{lower_name}_f"), "");
        let lower_names = ["", "_", "__"].map(|suffix| ("p", format!("{lower_name}{suffix}")));
        let other_names = [name.to_uppercase(), format!("{name}_f"), format!("{name}_f08")].map(|symbol| ("P", symbol));
        for (prefix, symbol) in lower_names.into_iter().chain(other_names) {
            let profiling_name = format!("{prefix}{symbol}");
            write_symbol(&symbol, &format_tool_call(&profiling_name, &words));
            write_symbol(&profiling_name, "");
        }
    }
}

fn main() {
    println!("cargo::rerun-if-changed=functions.txt");
    // That function takes the dynamic linker's lock, which the program holds in a constructor that may wait for one of
    // Farlink's threads. The renamed weak reference stays null, so thread-local destructors use a pthread key instead.
    println!("cargo::rustc-cdylib-link-arg=-Wl,--wrap=__cxa_thread_atexit_impl");
    // These processors have no `_init` functions, whose calls precede the constructors. See `src/loader/load_hook.rs`.
    if matches!(env::var("CARGO_CFG_TARGET_ARCH").as_deref(), Ok("riscv64" | "loongarch64")) {
        println!("cargo::rustc-cdylib-link-arg=-Wl,-z,initfirst");
    }
    let table = fs::read_to_string("functions.txt").expect("cannot read functions.txt");
    let (mut code, mut export_count) = (String::new(), 0);
    for line in table.lines().filter(|line| !line.is_empty() && !line.starts_with('#')) {
        let mut fields: Vec<&str> = line.split_whitespace().collect();
        let tracker = fields.pop_if(|field| field.starts_with("track_"));
        let [name, argument_count, variant, action, operands @ ..] = &fields[..] else {
            panic!("malformed row: {line}")
        };
        let argument_count = argument_count.parse().expect("the second column is the argument count");
        if *action != "native" {
            let function = Function { name, argument_count, action, operands, tracker };
            for suffix in ["", "_c"].into_iter().filter(|suffix| suffix.is_empty() || suffix == variant) {
                function.write_c_function(suffix, export_count, &mut code);
                export_count += 1;
            }
            function.write_fortran_function(&mut code);
        }
    }
    let output_path = Path::new(&env::var_os("OUT_DIR").expect("Cargo sets OUT_DIR")).join("exports.rs");
    fs::write(output_path, code).expect("cannot write exports.rs");
}
