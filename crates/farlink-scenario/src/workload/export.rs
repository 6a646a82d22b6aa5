//! The plan as a text file, for the C version of the benchmark.

use std::io::{self, Write};

use super::{MessageKind, Plan, Shape};
use crate::Scenario;

impl Plan {
    /// Writes the plan of `scenario` in the format that `benchmark/exchange.c` of `farlink-cli` reads: a header, a line
    /// for each field file, and a line for each message.
    pub fn write_text(&self, scenario: &Scenario, output: &mut impl Write) -> io::Result<()> {
        writeln!(output, "ranks {}\nexchanges {}", scenario.get_world_size(), scenario.workload.exchanges)?;
        writeln!(output, "idle_ns {}", scenario.workload.idle.as_nanos())?;
        writeln!(output, "compute_ns {}", self.get_compute_time().as_nanos())?;
        writeln!(output, "round_trip_ns {}\nkey {}", scenario.link.round_trip.as_nanos(), self.payloads.key)?;
        writeln!(output, "is_strided {}", u8::from(scenario.workload.shape == Shape::Strided))?;
        writeln!(output, "field_files {}\nmessages {}", self.payloads.field_files.len(), self.get_messages().len())?;
        for file in &self.payloads.field_files {
            file.write_description(output)?;
        }
        for message in self.get_messages() {
            let kind = match message.kind {
                MessageKind::Bulk => 0,
                MessageKind::Control => 1,
                MessageKind::Local => 2,
            };
            write!(
                output,
                "{kind} {} {} {} {} ",
                message.source, message.destination, message.tag, message.source_site
            )?;
            let [send_offset, receive_offset] =
                [message.send_offset, message.receive_offset].map(|time| time.as_nanos());
            writeln!(output, "{} {send_offset} {receive_offset}", message.get_value_count())?;
        }
        output.flush()
    }
}
