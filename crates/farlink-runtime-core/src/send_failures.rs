//! The failures of sends that the program has not seen, because it dropped their requests or never waited for them.

use farlink_proto::Error;
use parking_lot::Mutex;

/// Each distinct error, with the number of its sends. The size does not grow with the number of sends.
#[derive(Default)]
pub struct SendFailures(Mutex<Vec<(Error, u64)>>);

impl SendFailures {
    /// Counts one send that has failed with `error`.
    pub fn add_failure(&self, error: &Error) {
        let mut entries = self.0.lock();
        match entries.iter_mut().find(|entry| entry.0 == *error) {
            Some((_, send_count)) => *send_count += 1,
            None => entries.push((error.clone(), 1)),
        }
    }

    /// Removes a failure that has been added, because the program has taken its completion.
    pub fn remove_failure(&self, error: &Error) {
        let mut entries = self.0.lock();
        let index = entries.iter().position(|entry| entry.0 == *error).expect("the failure has been added");
        entries[index].1 -= 1;
        if entries[index].1 == 0 {
            entries.remove(index);
        }
    }

    /// Returns each distinct error of the counted sends.
    pub fn list_errors(&self) -> Vec<Error> {
        self.0.lock().iter().map(|(error, _)| error.clone()).collect()
    }
}
