//! The store of `benchmarks/slow_store.py`: `distant_store FOLDER DELAY_MS SLOW_SHARE REQUESTS_PER_S`.
//!
//! Prints its clients' environment, then its counts for each line of input, until the input ends.

use std::{env, io, time::Duration};

use reshuffle_test_s3::{Distance, S3Server};

fn main() {
    let [_, folder, delay_ms, slow_share, requests_per_s] = &env::args().collect::<Vec<_>>()[..] else {
        panic!("usage: distant_store FOLDER DELAY_MS SLOW_SHARE REQUESTS_PER_S");
    };
    let distance = Distance {
        delay: Duration::from_millis(delay_ms.parse().unwrap()),
        slow_share: slow_share.parse().unwrap(),
        requests_per_s: requests_per_s.parse().unwrap(),
    };
    let server = S3Server::distant(folder.as_ref(), distance);
    println!("{}", server.env().map(|(name, value)| format!("{name}={value}")).join(" "));
    for _ in io::stdin().lines() {
        println!("{} {}", server.requests(), server.most_in_flight());
    }
}
