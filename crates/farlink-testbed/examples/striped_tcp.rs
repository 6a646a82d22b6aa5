//! Validates the link emulator with bare striped TCP: `striped_tcp [MTU [LOSS [STREAM_COUNT [PACING_RATE]]]]`.

use std::error::Error;

use farlink_testbed::{Network, NetworkOptions, StripedTcpOptions, isolate_process, run_striped_tcp};

fn main() -> Result<(), Box<dyn Error>> {
    isolate_process()?;
    let arguments = std::env::args().skip(1).map(|argument| argument.parse()).collect::<Result<Vec<f64>, _>>()?;
    let get_argument = |index: usize| arguments.get(index).copied();
    let mut options = NetworkOptions { mtu: get_argument(0).unwrap_or(9000.0) as u16, ..NetworkOptions::default() };
    options.link.loss = get_argument(1).unwrap_or(0.0);
    let network = Network::start(&options)?;
    let workload = StripedTcpOptions {
        stream_count: get_argument(2).unwrap_or(32.0) as usize,
        pacing_rate: get_argument(3).map(|rate| rate as u64),
        ..StripedTcpOptions::default()
    };
    let result = run_striped_tcp(&network, &workload)?;
    let get_percentile = |percent: usize| result.control_latencies[result.control_latencies.len() * percent / 100];
    println!("link: {:?}\nexchanges: {:.3?}", network.get_backend(), result.exchange_times);
    println!("control p50 {:.1?}, p99 {:.1?}", get_percentile(50), get_percentile(99));
    println!("{:?}", network.get_statistics());
    Ok(())
}
