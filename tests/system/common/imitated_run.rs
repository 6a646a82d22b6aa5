//! Lets a shell command stand in for a rank.

/// Shows `farlink exec` what a rank does that joins and finalizes: it removes its marker, and records `RunStage::Finalized`.
pub const JOIN: &str = "rm $FARLINK_JOIN_MARKER && printf '\\3' | dd bs=16 seek=$FARLINK_RANK conv=notrunc \
    status=none of=${FARLINK_JOIN_MARKER%/*}/runs-$FARLINK_SUPERVISOR";
