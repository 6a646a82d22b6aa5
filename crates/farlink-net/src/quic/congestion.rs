//! QUIC's congestion control, turned off.

use std::any::Any;
use std::sync::Arc;
use std::time::Instant;

use quinn_proto::congestion::{Controller, ControllerFactory};

/// Leaves congestion control to the relay engine, which paces all connections together by the queueing delay and the
/// delivery rate, and bounds the bytes in flight. Random loss then costs only its retransmissions.
pub(super) struct UnlimitedWindow;

/// A window above 32 bits also disables quinn's pacer.
const WINDOW: u64 = 1 << 33;

impl Controller for UnlimitedWindow {
    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, _: u64) {}

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        WINDOW
    }

    fn initial_window(&self) -> u64 {
        WINDOW
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Self)
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

impl ControllerFactory for UnlimitedWindow {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        Box::new(Self)
    }
}
