//! The cell that holds a connection for its worker, and from which other threads borrow it for a write.

use parking_lot::{Condvar, MappedMutexGuard, Mutex, MutexGuard};

use crate::connection::Connection;

type Update = Box<dyn FnOnce(&mut Connection) + Send>;

struct Content {
    /// Absent while it is lent, and once the owner has removed it.
    connection: Option<Box<Connection>>,
    /// What the owner could not apply while it was lent.
    updates: Vec<Update>,
}

/// Neither the owner nor a borrower waits for the other's I/O, except in `wait_for_connection` and `remove_connection`.
pub(crate) struct Slot {
    content: Mutex<Content>,
    return_signal: Condvar,
}

impl Slot {
    pub fn new(connection: Box<Connection>) -> Self {
        let content = Mutex::new(Content { connection: Some(connection), updates: Vec::new() });
        Self { content, return_signal: Condvar::new() }
    }

    /// For the owner: applies `update` and returns the connection. If it is lent, the borrower applies `update` later.
    pub fn update_connection(
        &self,
        update: impl FnOnce(&mut Connection) + Send + 'static,
    ) -> Option<MappedMutexGuard<'_, Connection>> {
        match MutexGuard::try_map(self.content.lock(), |content| content.connection.as_deref_mut()) {
            Ok(mut connection) => {
                update(&mut connection);
                Some(connection)
            }
            Err(mut content) => {
                content.updates.push(Box::new(update));
                None
            }
        }
    }

    fn wait_for_return(&self) -> MutexGuard<'_, Content> {
        let mut content = self.content.lock();
        self.return_signal.wait_while(&mut content, |content| content.connection.is_none());
        content
    }

    /// For the owner.
    pub fn wait_for_connection(&self) -> MappedMutexGuard<'_, Connection> {
        MutexGuard::map(self.wait_for_return(), |content| content.connection.as_deref_mut().expect("it has returned"))
    }

    /// For the owner, which must not use the slot afterward.
    pub fn remove_connection(&self) -> Box<Connection> {
        self.wait_for_return().connection.take().expect("it has returned")
    }

    /// Runs `operation` unless another thread uses the connection or it is removed. Returns whether the owner must be
    /// woken: because `operation` did not run, or because the connection is ready and not in the owner's queue.
    pub fn borrow_connection(&self, operation: impl FnOnce(&mut Connection)) -> bool {
        let Some(mut connection) = self.content.try_lock().and_then(|mut content| content.connection.take()) else {
            return true;
        };
        operation(&mut connection);
        let mut content = self.content.lock();
        content.updates.drain(..).for_each(|update| update(&mut connection));
        let needs_owner = connection.is_ready() && !connection.is_queued;
        content.connection = Some(connection);
        self.return_signal.notify_one();
        needs_owner
    }
}

#[cfg(test)]
mod tests {
    use farlink_proto::Network;
    use mio::net::UnixStream;
    use mio::{Poll, Token};

    use super::*;
    use crate::ConnectionError;
    use crate::connection::Transport;
    use crate::unix::UnixTransport;

    fn create_slot() -> Slot {
        let mut transport = UnixTransport::new(UnixStream::pair().unwrap().0).unwrap();
        transport.register_sources(Poll::new().unwrap().registry(), Token(0)).unwrap();
        Slot::new(Box::new(Connection::new(Box::new(transport), Network::Lan)))
    }

    #[test]
    fn owner_is_woken_for_an_update_that_was_deferred_during_a_write() {
        let slot = create_slot();
        assert!(!slot.borrow_connection(|_| ()));
        assert!(slot.borrow_connection(|_| {
            assert!(slot.update_connection(|connection| connection.error = Some(ConnectionError::Closed)).is_none());
        }));
        assert!(slot.remove_connection().error.is_some());
    }

    #[test]
    fn connection_that_is_in_use_or_removed_is_not_lent() {
        let slot = create_slot();
        let check_refusal = || assert!(slot.borrow_connection(|_| panic!("the connection was lent")));
        slot.borrow_connection(|_| check_refusal());
        let connection = slot.wait_for_connection();
        check_refusal();
        drop(connection);
        slot.remove_connection();
        check_refusal();
    }
}
