//! Network addresses that are resolved at each use.

use std::net::{SocketAddr, ToSocketAddrs};
use std::str::FromStr;
use std::{fmt, io, vec};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::values::{ValueError, deserialize_text};

/// A host and a port: `192.0.2.1:7400`, `[2001:db8::1]:7400` or `gateway.example.org:7400`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Address {
    /// An IPv4 or IPv6 address, which needs no resolver.
    Ip(SocketAddr),
    /// A host name. [`ToSocketAddrs`] resolves it, and may block.
    Name {
        /// The host name, in lowercase.
        host: String,
        /// The TCP port.
        port: u16,
    },
}

impl Address {
    /// Returns the TCP port.
    pub fn get_port(&self) -> u16 {
        match self {
            Self::Ip(address) => address.port(),
            Self::Name { port, .. } => *port,
        }
    }
}

impl From<SocketAddr> for Address {
    fn from(address: SocketAddr) -> Self {
        Self::Ip(address)
    }
}

impl FromStr for Address {
    type Err = ValueError;

    fn from_str(text: &str) -> Result<Self, ValueError> {
        if let Ok(address) = text.trim().parse() {
            return Ok(Self::Ip(address));
        }
        let reject_value = |cause: &str| ValueError(format!("invalid address {text:?}: {cause}"));
        let expected_form = "expected host:port, as in \"gateway:7400\", \"192.0.2.1:7400\" or \"[2001:db8::1]:7400\"";
        let (host, port) = text.trim().rsplit_once(':').ok_or_else(|| reject_value(expected_form))?;
        let is_host_name = host.chars().all(|character| character.is_ascii_alphanumeric() || "-._".contains(character))
            && host.contains(|character: char| character.is_ascii_alphabetic());
        let port = port
            .parse()
            .map_err(|_| reject_value(&format!("the port is not a number up to 65535; {expected_form}")))?;
        if !is_host_name {
            return Err(reject_value(expected_form));
        }
        Ok(Self::Name { host: host.to_ascii_lowercase(), port })
    }
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ip(address) => address.fmt(formatter),
            Self::Name { host, port } => write!(formatter, "{host}:{port}"),
        }
    }
}

impl ToSocketAddrs for Address {
    type Iter = vec::IntoIter<SocketAddr>;

    fn to_socket_addrs(&self) -> io::Result<Self::Iter> {
        match self {
            Self::Ip(address) => Ok(vec![*address].into_iter()),
            Self::Name { host, port } => (host.as_str(), *port).to_socket_addrs(),
        }
    }
}

impl Serialize for Address {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Address {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserialize_text(deserializer, Self::from_str)
    }
}
