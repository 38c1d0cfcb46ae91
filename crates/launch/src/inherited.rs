//! A command may submit the next job, and `sbatch` hands its variables to every machine of that. Those in which `run`
//! told the command its place must not count as the user's word there.

use std::env;

/// Lists them, as `NAME=VALUE` with spaces between.
const LIST: &str = "RESHUFFLE_SET_BY_RUN";

/// Adds the list to the `variables` that give a command its place. It leaves out those that the user has set alike.
pub(crate) fn listed(mut variables: Vec<(&'static str, String)>) -> Vec<(&'static str, String)> {
    let ours = variables.iter().filter(|(name, value)| env::var(name).as_ref() != Ok(value));
    let list = Vec::from_iter(ours.map(|(name, value)| format!("{name}={value}"))).join(" ");
    variables.push((LIST, list));
    variables
}

/// Unsets the variables that another `run` has set, and that nobody has changed since.
///
/// # Safety
///
/// The process must have no other thread.
pub unsafe fn forget_place() {
    let list = env::var(LIST).unwrap_or_default();
    for (name, value) in list.split(' ').filter_map(|entry| entry.split_once('=')) {
        if env::var(name).is_ok_and(|present| present == value) {
            // SAFETY: no other thread reads the environment.
            unsafe { env::remove_var(name) };
        }
    }
}
