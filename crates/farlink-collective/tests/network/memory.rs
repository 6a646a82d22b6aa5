//! A caller's buffer.

use std::sync::{Arc, Mutex};

use farlink_collective::Memory;

pub struct TestMemory {
    pub bytes: Mutex<Vec<u8>>,
    is_plain: bool,
}

impl TestMemory {
    pub fn new(bytes: Vec<u8>, is_plain: bool) -> Arc<Self> {
        Arc::new(Self { bytes: Mutex::new(bytes), is_plain })
    }
}

impl Memory for TestMemory {
    fn get_length(&self) -> usize {
        self.bytes.lock().unwrap().len()
    }

    fn read_range(&self, offset: usize, destination: &mut [u8]) {
        assert!(self.is_plain, "a value is read back from a destination that is not plain");
        destination.copy_from_slice(&self.bytes.lock().unwrap()[offset..][..destination.len()]);
    }

    fn write_range(&self, offset: usize, source: &[u8]) {
        self.bytes.lock().unwrap()[offset..][..source.len()].copy_from_slice(source);
    }

    fn is_plain(&self) -> bool {
        self.is_plain
    }
}
