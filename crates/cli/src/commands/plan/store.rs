//! What a job asks of its store, for a corpus that lies in one.

use std::io::Write;

use anyhow::Result;
use reshuffle_corpus::StoreContents;
use reshuffle_forecast::{Job, Store, StoreForecast, StoreReads};
use reshuffle_program::units::{self, show_bytes, show_rate};

use super::table::show_seconds;

#[derive(clap::Args)]
#[command(next_help_heading = "Store (if the corpus is in one)")]
pub struct StoreFlags {
    /// What the store gives all senders together [default: as much as the shared link]
    #[arg(long, value_name = "RATE", value_parser = units::bits_per_second, allow_hyphen_values = true)]
    store_rate: Option<u64>,
    /// How many requests the store serves in a second. The default is what S3 promises for one prefix
    #[arg(long, value_name = "N", default_value_t = 5500, value_parser = clap::value_parser!(u32).range(1..))]
    store_requests: u32,
}

impl StoreFlags {
    pub fn store(&self, job: &Job, contents: StoreContents) -> Store {
        Store {
            bits_per_second: self.store_rate.unwrap_or(job.rates.link),
            requests_per_s: self.store_requests,
            pass_requests: contents.requests,
            pass_bytes: contents.bytes,
            in_place_share: contents.in_place.samples as f64 / contents.all_samples as f64,
            mirror_bytes: contents.in_place.file_bytes,
        }
    }
}

pub fn write(out: &mut impl Write, store: &StoreForecast) -> Result<()> {
    let mut rows = vec![("first pass", store.first_pass), ("each later epoch", StoreReads::default())];
    if store.mirror_bytes > 0 {
        rows.push(("with no mirrors: epoch 0", store.first_epoch_without_mirrors));
        rows.push(("  and each later epoch", store.later_epoch_without_mirrors));
    }
    writeln!(out, "\n{:<26}{:>14}{:>14}{:>14}", "from the store", "requests", "bytes", "at least")?;
    for (name, StoreReads { requests, bytes, time_s }) in rows {
        writeln!(out, "{name:<26}{requests:>14}{:>14}{:>14}", show_bytes(bytes), show_seconds(time_s))?;
    }
    let (rate, requests) = (show_rate(Some(store.bits_per_second)), store.requests_per_s);
    writeln!(
        out,
        "\nThat assumes {rate} and {requests} requests a second; give --store-rate and --store-requests. The first pass \
         is indexing or, with a manifest, epoch 0."
    )?;
    if store.later_epoch_without_mirrors.requests > 0 {
        writeln!(
            out,
            "The periods here assume mirrors, which take {} on the senders' disks together. Loose objects get them only \
             from indexing.",
            show_bytes(store.mirror_bytes)
        )?;
    }
    Ok(())
}
