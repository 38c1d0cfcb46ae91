//! The machines of a launch meet at its head, which knows no more of the job than they tell it.
//!
//! Every machine is an [`Attendee`], and the head also runs the [`Head`]. Both ends show the worker's credentials,
//! which every machine has, so any machine can be the head.
//!
//! | module | knows |
//! |---|---|
//! | `protocol` | the messages |
//! | `attendee`, `head_link` | a machine's link to the head |
//! | `parcel`, `depot`, `bulletin`, `runs` | keeping what grows with the job out of the messages of every machine |
//! | `head`, `caller` | gathering the machines until the launch can start |
//! | `assignment` | which machine gets which worker's name and which other nodes |
//! | `shares`, `automatic`, `fit` | which machine holds each share of the corpus, which have room for one, and which the launch must begin without |
//! | `succession` | the launch's id, and which earlier launches may go on beside it |
//! | `running` | machines that come or go after the start, and when the launch is over |
//! | `awake` | how much time has passed while this process was not suspended |

mod assignment;
mod attendee;
mod automatic;
mod awake;
mod bulletin;
mod caller;
mod depot;
mod fit;
mod head;
mod head_link;
pub mod parcel;
pub mod protocol;
mod running;
mod runs;
mod shares;
#[cfg(test)]
mod simulation;
mod succession;
#[cfg(test)]
mod tests;

use std::time::Duration;

pub use self::{attendee::Attendee, head::Head, running::Patience};

pub const PLACE_WAS_TAKEN: &str = "another machine has taken this one's place";
const ANOTHER_LAUNCH: &str = "the head has begun another launch";
/// So many machines are named to one that needs the job's manifest, and asks them all at once.
const MANIFEST_KEEPERS: usize = 8;
const HEARTBEAT_EVERY: Duration = Duration::from_millis(500);
pub const SILENT_AFTER: Duration = Duration::from_secs(5);
/// How long a probe of the store is waited for.
pub const STORE_ANSWERS_WITHIN: Duration = Duration::from_secs(5);
const TICK: Duration = Duration::from_millis(20);
