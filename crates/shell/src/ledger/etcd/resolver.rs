//! Looks up the names of etcd's members for the HTTP client, with the same rule as [`crate::resolver`]: a
//! lookup that is slow or fails gives way to the name's last answer.
//!
//! A connection to etcd is given up within a second, lookup included. So without this, a slow name server
//! would keep every master from being elected.

use std::{
    collections::BTreeMap,
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::{Arc, Mutex, MutexGuard},
};

use reqwest::dns::{Addrs, Name, Resolve, Resolving};

use crate::resolver::FRESH_WITHIN;

#[derive(Clone, Default)]
pub struct MemberResolver {
    last_answers: Arc<Mutex<BTreeMap<String, Vec<SocketAddr>>>>,
}

impl MemberResolver {
    /// Blocks until the name server answers. The answer is kept, even if nobody waits for it any more.
    fn look_up(&self, host: String) -> io::Result<Vec<SocketAddr>> {
        let found: Vec<_> = (host.as_str(), 0).to_socket_addrs()?.collect();
        self.last_answers().insert(host, found.clone());
        Ok(found)
    }

    fn last_answers(&self) -> MutexGuard<'_, BTreeMap<String, Vec<SocketAddr>>> {
        self.last_answers.lock().expect("nothing panics under this lock")
    }
}

impl Resolve for MemberResolver {
    fn resolve(&self, name: Name) -> Resolving {
        let last_answer = self.last_answers().get(name.as_str()).cloned();
        let resolver = self.clone();
        Box::pin(async move {
            let lookup = tokio::task::spawn_blocking(move || resolver.look_up(name.as_str().into()));
            let found = match last_answer {
                None => lookup.await??,
                Some(last) => match tokio::time::timeout(FRESH_WITHIN, lookup).await {
                    Ok(Ok(Ok(fresh))) => fresh,
                    _ => last,
                },
            };
            Ok(Box::new(found.into_iter()) as Addrs)
        })
    }
}
