//! The encoding of a message's last field, which takes no byte while it has its default value.
//!
//! The fields about named runs use it, so a job without one pays nothing for them.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub(super) fn serialize<T: Serialize + Default + PartialEq, S: Serializer>(
    value: &T,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    if *value == T::default() { serializer.serialize_unit() } else { value.serialize(serializer) }
}

/// A malformed value counts as absent. The frame's CRC has been verified, and no such default admits or reaches a rank.
pub(super) fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(deserializer).unwrap_or_default())
}
