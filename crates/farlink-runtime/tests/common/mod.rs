//! Runs a job's relays and ranks in one process, on loopback sockets.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::thread;

use farlink_config::{Job, Secret};
use farlink_net::{Driver, DriverOptions, Listener, read_clock};
use farlink_proto::{Demultiplexer, Network, RelayEngine};
use farlink_runtime::{Endpoint, JoinOptions};

/// A job and its running relays.
pub struct Deployment {
    pub job: Arc<Job>,
    pub secret: Secret,
    pub relays: Vec<Driver<Demultiplexer>>,
}

impl Deployment {
    /// Starts two relays for each site of `rank_counts`. `configure` may change the job's settings.
    pub fn start_relays(rank_counts: &[u32], configure: impl FnOnce(&mut Job)) -> Self {
        Self::start_with_relay_count(rank_counts, 2, configure)
    }

    pub fn start_with_relay_count(rank_counts: &[u32], relay_count: usize, configure: impl FnOnce(&mut Job)) -> Self {
        let (mut job, mut listener_sets) = (Job::new("test", "job.secret"), Vec::new());
        for (site, rank_count) in rank_counts.iter().enumerate() {
            job.add_site(format!("site-{site}"), *rank_count);
            for relay in 0..relay_count {
                let bind = |network| Listener::bind_address((Ipv4Addr::LOCALHOST, 0).into(), network).unwrap();
                let listeners = [Network::Lan, Network::Wan].map(bind);
                let [lan, wan] = listeners.each_ref().map(|listener| listener.get_address().unwrap().into());
                job.add_relay(format!("relay-{site}-{relay}"), lan, wan);
                listener_sets.push(listeners);
            }
        }
        configure(&mut job);
        let (job, secret) = (Arc::new(job), Secret::generate());
        let start_relay = |(index, listeners): (usize, [Listener; 2])| {
            let engine = Demultiplexer::new(RelayEngine::new(read_clock(), job.clone(), index, rand::random()));
            let bind_udp = || Listener::bind_udp_address(listeners[1].get_address().unwrap(), Network::Wan).unwrap();
            let udp_listener = (job.bulk_transport != farlink_config::BulkTransport::Tcp).then(bind_udp);
            let options = DriverOptions {
                listeners: listeners.into_iter().chain(udp_listener).collect(),
                bulk_worker_count: 2,
                bulk_start_rate: 0,
                ..DriverOptions::new(job.clone(), &secret)
            };
            Driver::start(engine, options, |engine, _| while engine.poll_event().is_some() {}).unwrap()
        };
        let relays = listener_sets.into_iter().enumerate().map(start_relay).collect();
        Self { job, secret, relays }
    }

    /// Returns the options of `rank`. Each host has two consecutive ranks, so a larger site also uses TCP.
    pub fn create_options(&self, rank: u32) -> JoinOptions {
        JoinOptions {
            submission: Some(0),
            host_name: Some(format!("host-{}", rank / 2)),
            local_addresses: Some(vec![Ipv4Addr::LOCALHOST.into()]),
            ..JoinOptions::new(self.job.clone(), self.secret.clone(), rank)
        }
    }

    /// Joins every rank of the job.
    pub fn join_ranks(&self) -> Vec<Endpoint> {
        let options: Vec<_> = (0..self.job.get_world_size()).map(|rank| self.create_options(rank)).collect();
        map_in_parallel(&options, |options| Endpoint::join(options.clone()).unwrap())
    }
}

/// Applies `function` to each item, on one thread each.
pub fn map_in_parallel<T: Sync, R: Send>(items: &[T], function: impl Fn(&T) -> R + Sync) -> Vec<R> {
    thread::scope(|scope| {
        let threads: Vec<_> = items.iter().map(|item| scope.spawn(|| function(item))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}
