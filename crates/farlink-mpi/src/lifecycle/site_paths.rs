//! The settings of the paths within a site, and the report on their use.

use std::env;
use std::net::Ipv4Addr;

use farlink_local::Activity;
use farlink_runtime::JoinOptions;

use crate::failure::abort::print_line;
use crate::state::session::get_session;
use crate::transfer::collective::has_background_calls;
use crate::transfer::progress::{native_channel, take_native_use};

const CHANNEL_VARIABLE: &str = "FARLINK_NATIVE_CHANNEL";
const STATISTICS_VARIABLE: &str = "FARLINK_LOCAL_STATISTICS";

/// The value of `CHANNEL_VARIABLE`.
#[derive(Clone, Copy, PartialEq)]
pub enum ChannelSetting {
    Off,
    On,
    /// Treats each rank as a host of its own. That is slower than shared memory, and only serves to test the channel and the
    /// native library on one machine. See `journal/native-channel.md`.
    All,
}

impl ChannelSetting {
    /// Reads the setting, and applies it to `options`.
    pub fn read_variable(options: &mut JoinOptions) -> Result<Self, String> {
        match env::var_os(CHANNEL_VARIABLE).unwrap_or_default().to_string_lossy().as_ref() {
            "off" => Ok(Self::Off),
            "" | "on" => Ok(Self::On),
            "all" => {
                options.host_name = Some(options.rank.to_string());
                options.local_addresses = Some(vec![Ipv4Addr::LOCALHOST.into()]);
                Ok(Self::All)
            }
            value => Err(format!("{CHANNEL_VARIABLE} is {value:?}; expected \"on\", \"off\" or \"all\"")),
        }
    }

    /// Returns whether this rank agrees to the channel. On an oversubscribed host waits sleep, and only a socket wakes them.
    pub fn allows_channel(self) -> bool {
        let endpoint = &get_session().endpoint;
        self != Self::Off
            && endpoint.get_local().has_other_hosts()
            && endpoint.get_ranks_per_processor() == 1
            && !native_channel::has_unsafe_sends()
    }
}

/// Every rank of the site must call this, or none.
pub fn open_native_channel() -> crate::abi::error::Result<()> {
    native_channel::open_channel(|| match get_session().endpoint.get_call_tracker().has_blocking_call() {
        _ if has_background_calls() => Activity::Forwarding,
        true => Activity::Blocked,
        false if take_native_use() => Activity::Calling,
        false => Activity::Computing,
    })
}

/// Prints the bytes that this rank has sent on each path, if the user has asked for that.
pub fn print_statistics() {
    if env::var_os(STATISTICS_VARIABLE).is_some_and(|value| !value.is_empty() && value != "0") {
        let (session, counts) = (get_session(), get_session().endpoint.get_local().count_sent_bytes());
        print_line(&format!(
            "rank {} sent within its site: {} bytes by shared memory, {} by the native channel, {} by TCP",
            session.rank, counts.shared_memory, counts.native, counts.tcp
        ));
        if counts.direct > 0 {
            print_line(&format!(
                "rank {} sent {} of its native bytes from buffer to buffer",
                session.rank, counts.direct
            ));
        }
    }
}
