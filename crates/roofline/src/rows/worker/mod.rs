//! One worker, which has the near host to itself. Its rate is what the plan has it store, over whole epochs with their
//! read-back and their sync. Its trainer takes no time, and checks the last slice afterwards.

mod bare;
mod job;

use std::time::Instant;

use anyhow::Result;

use self::{
    bare::Duties,
    job::{Job, Transport},
};
use crate::{
    bench::{Bench, Medium},
    figure::Figure,
};

/// The first epoch is plain, and in the second some of the data file is written for the first time.
const WARM_UP_EPOCHS: usize = 2;
const READ_BACKS: usize = 3;

pub fn coded(bench: &Bench, sample_bytes: usize) -> Result<Figure> {
    steady(bench, sample_bytes, Transport::Relay, Medium::Memory)
}

/// Its bare loop is that of [`coded`], which takes the same packets from a connection.
pub fn under_multicast(bench: &Bench, sample_bytes: usize) -> Result<Figure> {
    steady(bench, sample_bytes, Transport::Multicast, Medium::Memory)
}

pub fn between_peers(bench: &Bench, sample_bytes: usize) -> Result<Figure> {
    steady(bench, sample_bytes, Transport::Peers, Medium::Memory)
}

pub fn on_a_disk(bench: &Bench, sample_bytes: usize) -> Result<Figure> {
    steady(bench, sample_bytes, Transport::Peers, Medium::Disk)
}

pub fn in_a_first_epoch(bench: &Bench, sample_bytes: usize) -> Result<Figure> {
    let job = Job::start(bench, sample_bytes, Transport::Relay, Medium::Memory, "")?;
    let (real_bytes_per_s, remarks) = job.run(|job| {
        job.next_epoch()?;
        let bytes = job.stored_bytes(0..1)?;
        Ok((bytes / job.first_period_s()?, job.remarks(job.cpu_s()?, bytes)?))
    })?;
    Ok(Figure {
        real_bytes_per_s,
        bare: bare::worker(bench, sample_bytes, Duties::None, Medium::Memory)?,
        remarks,
    })
}

/// With no trust in hashes, a trainer that asks for a slice which has come waits for just one read of it.
pub fn read_back(bench: &Bench, sample_bytes: usize) -> Result<Figure> {
    Job::start(bench, sample_bytes, Transport::Relay, Medium::Disk, "--trust-hashes-for 1ms")?.run(|job| {
        let (mut bytes, mut seconds, mut cpu_s) = (0.0, 0.0, 0.0);
        job.next_epoch()?;
        for _ in 0..READ_BACKS {
            job.await_next_slice()?;
            let (start, cpu_before) = (Instant::now(), job.cpu_s()?);
            bytes += (job.next_epoch()? * sample_bytes) as f64;
            (seconds, cpu_s) = (seconds + start.elapsed().as_secs_f64(), cpu_s + job.cpu_s()? - cpu_before);
        }
        job.await_next_slice()?;
        let bare = bare::direct_reads(bench, &job.data_file())?;
        Ok(Figure { real_bytes_per_s: bytes / seconds, bare, remarks: job.remarks(cpu_s, bytes)? })
    })
}

fn steady(bench: &Bench, sample_bytes: usize, transport: Transport, medium: Medium) -> Result<Figure> {
    let (real_bytes_per_s, read_back, remarks) = Job::start(bench, sample_bytes, transport, medium, "")?
        .run(|job| {
            (0..WARM_UP_EPOCHS).try_for_each(|_| job.next_epoch().map(drop))?;
            let (start, cpu_before, first) = (Instant::now(), job.cpu_s()?, job.epochs());
            let mut slice_bytes = 0;
            while start.elapsed() < bench.duration {
                slice_bytes += job.next_epoch()? * sample_bytes;
            }
            let (seconds, cpu_s) = (start.elapsed().as_secs_f64(), job.cpu_s()? - cpu_before);
            let bytes = job.stored_bytes(first..job.epochs())?;
            // Between peers, what has not come in an epoch is read back.
            Ok((bytes / seconds, slice_bytes as f64 / bytes - 1.0, job.remarks(cpu_s, bytes)?))
        })?;
    let duties = match transport {
        Transport::Relay | Transport::Multicast => Duties::Decoding,
        Transport::Peers => Duties::Serving { read_back },
    };
    Ok(Figure { real_bytes_per_s, bare: bare::worker(bench, sample_bytes, duties, medium)?, remarks })
}
