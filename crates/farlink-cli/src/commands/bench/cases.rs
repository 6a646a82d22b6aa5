//! The named cases of `farlink bench`. Each is a list of options, which later options on the command line override.

use std::ffi::OsString;

use clap::Parser;
use clap::builder::{PossibleValue, PossibleValuesParser};

use super::Arguments;
use crate::Cli;
use crate::commands::Command;

/// Every case measures what a user without root gets.
const COMMON_OPTIONS: &str = "--unprivileged --exchanges 4";
/// With the link floor, the idle time makes a period of 4 s.
const KILOMETER: &str =
    "--rate 100Gbps --bytes 30GB --return-bytes 13GB --shape surface-fields --relays 4 --ranks 24 --idle 1550ms";
const ONE_PAIR: &str = "--rate 100Gbps --ranks 1 --shape one-pair --return-bytes 0 --control-messages 0";
const MANY_PAIRS: &str = "--shape equal --ranks 12 --pairs 144 --relays 1 --round-trip 1ms";
const SHORT_MESSAGES: &str = "--shape equal --messages-per-pair 1 --control-messages 0 --wait waitall";
const LOSSY: &str = "--mtu 1500 --without-bbr";

const CASES: [(&str, &[&str]); 28] = [
    ("25-gbps", &["--rate 25Gbps --bytes 7.5GB --ranks 24"]),
    ("40-gbps", &["--rate 40Gbps --bytes 12GB --ranks 24"]),
    ("kilometer", &[KILOMETER]),
    ("kilometer-faults", &[KILOMETER, "--exchanges 6 --faults kill,gateway-loss,drain"]),
    ("kilometer-shared", &[KILOMETER, "--attachment shared --ranks-per-node 4 --without-bbr"]),
    ("kilometer-lagged", &[KILOMETER, "--ranks 8 --compute 4s --idle 0s --wait waitall --control-messages 0"]),
    ("one-relay", &["--rate 100Gbps --bytes 15GB --return-bytes 0 --relays 1 --ranks 8 --shape equal"]),
    ("one-pair", &[ONE_PAIR, "--relays 4 --bytes 8GB --messages-per-pair 128"]),
    ("one-pair-blocking", &[ONE_PAIR, "--relays 4 --bytes 4GB --messages-per-pair 4000 --blocking-sends"]),
    ("message-rate", &[ONE_PAIR, "--rate 10Gbps --bytes 32MB --messages-per-pair 500000"]),
    ("relay-message-rate", &[ONE_PAIR, MANY_PAIRS, "--bytes 120MB --messages-per-pair 13000"]),
    ("broadcast-rate", &[ONE_PAIR, "--rate 10Gbps --ranks 4 --bytes 8MB --messages-per-pair 1000000 --broadcasts"]),
    ("coupled", &["--rate 10Gbps --bytes 3GB --ranks 48"]),
    ("480-ranks", &["--ranks 480 --poll-interval 5ms"]),
    ("small-fields", &["--shape small-fields"]),
    ("halo", &[SHORT_MESSAGES, "--ranks 12 --pairs 36 --bytes 144KiB --exchanges 20"]),
    ("all-pairs", &[SHORT_MESSAGES, "--ranks 480 --pairs 230400 --bytes 14400KiB"]),
    ("one-to-480", &[SHORT_MESSAGES, "--ranks 480 --shape one-to-many --pairs 480 --bytes 30KiB --return-bytes 0"]),
    (
        "incast",
        &[
            "--ranks 16 --shape many-to-one --bytes 1GB --return-bytes 0 --pairs 16 --messages-per-pair 6250 --control-messages 0",
        ],
    ),
    ("loss", &[LOSSY, "--loss 0.1%"]),
    ("high-loss", &[LOSSY, "--loss 1%"]),
    ("long-loss", &[LOSSY, "--loss 0.1% --round-trip 150ms"]),
    ("loss-without-udp", &[LOSSY, "--loss 0.1% --drop-udp"]),
    ("firewall", &[LOSSY, "--remove-window-scaling --drop-udp"]),
    ("policer", &[LOSSY, "--police-flows 100Mbps"]),
    ("idle-message", &[LOSSY, ONE_PAIR, "--rate 10Gbps --bytes 1MiB --messages-per-pair 1 --idle 5s"]),
    ("idle", &[LOSSY, "--idle 17s"]),
    ("shared-link", &[LOSSY, "--competing-traffic 2.5Gbps"]),
];

/// Accepts the name of a case. `--help` shows its options.
pub fn create_case_parser() -> PossibleValuesParser {
    PossibleValuesParser::new(CASES.map(|(name, options)| PossibleValue::new(name).help(options.join(" "))))
}

/// Parses `command_line` again, with the options of the case `name` before the user's.
pub fn expand_case(name: &str, command_line: impl IntoIterator<Item = OsString>) -> Arguments {
    let (_, options) = CASES.iter().find(|case| case.0 == name).expect("the parser has checked the name");
    let case_words = [COMMON_OPTIONS].iter().chain(*options).flat_map(|text| text.split(' ')).map(OsString::from);
    let mut words = Vec::from_iter(command_line);
    let index = 2 + words[1..].iter().position(|word| word == "bench").expect("the subcommand is bench");
    words.splice(index..index, case_words);
    let Command::Bench(arguments) = Cli::parse_from(words).command else { unreachable!("the subcommand is bench") };
    *arguments
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_case_is_a_valid_scenario_whose_options_can_be_overridden() {
        for (name, _) in CASES {
            let arguments = expand_case(name, ["farlink", "bench", "--relays", "3"].map(OsString::from));
            assert_eq!(arguments.create_scenario().expect(name).sites[0].relays, 3);
        }
    }
}
