//! What will a job cost? [`forecast`] runs the real planner, the workers' disk policy and the senders'
//! rules for exceptions, epoch by epoch, and counts the bytes of the blocks that they would send.

mod caveat;
mod disk;
mod exchange;
mod figures;
mod idle;
mod job;
mod limit;
mod load;
mod multicast;
mod network;
mod planners;
mod readers;
mod run;
mod store;
mod target;
mod traffic;
mod warning;

pub use self::{
    caveat::{Caveat, caveat, fitting_spare},
    figures::{DiskTooSmall, Figures, Forecast},
    idle::{Idle, Training, idle_times},
    job::{Job, KeyBytes},
    limit::least_passes,
    load::Bottleneck,
    network::{Multicast, Rates, Transport},
    readers::ring_link_bytes,
    run::{forecast, steady_forecast},
    store::{Store, StoreForecast, StoreReads},
    target::{MAX_SPARE_SEARCHED, least_spare},
    warning::{Warning, warnings},
};
