//! Connections in the reverse direction. Only a higher rank must be able to dial a lower one, as from behind NAT, so it
//! opens a *callback* to each lower rank that waits for something. That rank sends a request on it if its own dial fails.

use std::collections::BTreeMap;
use std::sync::{Arc, Condvar, Mutex, PoisonError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use crate::context::Connection;
use crate::lock_mutex;
use crate::protocol::{Query, Request, read_message};
use crate::service::SliceService;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The peer closes an unused callback after the timeout of a connection, and then opens the next.
const MAX_CALLBACK_AGE: Duration = Duration::from_secs(15);
/// For the callback that a peer opens after its previous one was used.
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(1);

/// The time at which a peer opened its last callback, and that connection until it is used.
type Callback = (Instant, Option<Box<dyn Connection>>);

#[derive(Default)]
pub struct CallbackPool {
    /// By the name of the peer.
    callbacks: Mutex<BTreeMap<String, Callback>>,
    arrival: Condvar,
}

impl CallbackPool {
    pub fn add_connection(&self, name: String, connection: Box<dyn Connection>) {
        lock_mutex(&self.callbacks).insert(name, (Instant::now(), Some(connection)));
        self.arrival.notify_all();
    }

    pub fn take_connection(&self, name: &str) -> Option<Box<dyn Connection>> {
        let is_recent = |(time, _): &Callback| time.elapsed() < MAX_CALLBACK_AGE;
        let is_pending = |callbacks: &mut BTreeMap<String, Callback>| {
            callbacks.get(name).is_some_and(|callback| is_recent(callback) && callback.1.is_none())
        };
        let result = self.arrival.wait_timeout_while(lock_mutex(&self.callbacks), RENEWAL_TIMEOUT, is_pending);
        let (mut callbacks, _) = result.unwrap_or_else(PoisonError::into_inner);
        callbacks.get_mut(name).filter(|callback| is_recent(callback))?.1.take()
    }
}

impl SliceService {
    /// Keeps one unused callback open to each lower rank that waits, until the node stops.
    pub fn spawn_callbacks(self: &Arc<Self>) {
        let service = Arc::clone(self);
        std::thread::spawn(move || {
            let (peers, mut threads) = (&service.context.peers, BTreeMap::<String, JoinHandle<()>>::new());
            while !peers.is_stopped() {
                threads.retain(|_, thread| !thread.is_finished());
                let own_name = peers.get_own_name();
                let lower_names = peers.list_names().into_iter().take_while(|name| *name != own_name);
                for name in lower_names.filter(|name| peers.is_waiting(name)) {
                    let service = Arc::clone(&service);
                    threads
                        .entry(name.clone())
                        .or_insert_with(|| std::thread::spawn(move || service.open_callback(name)));
                }
                std::thread::sleep(POLL_INTERVAL);
            }
        });
    }

    /// Returns when a request has arrived, which another thread answers, or when the connection has failed.
    fn open_callback(self: Arc<Self>, name: String) {
        let query = Query::Callback { name: self.context.peers.get_own_name() };
        let request = Request { target: name.clone(), relay_count: 0, is_draft: false, query };
        let Ok(mut connection) = self.context.send_request(&name, &request) else { return };
        if let Ok(request) = read_message(&mut connection) {
            std::thread::spawn(move || self.answer_parsed_request(request, connection));
        }
    }
}
