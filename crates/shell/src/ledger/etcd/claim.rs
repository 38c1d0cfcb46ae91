//! The key that names the job's launch, and the one that says where its masters are.

use std::net::SocketAddr;

use reshuffle_wire::{claim::LaunchClaim, control::LaunchId};
use serde_json::{Value, json};

use super::{
    Etcd,
    gateway::{from_base64, to_base64},
    has_value,
    relatives::empty_if_denied,
};

pub(super) fn claim_in(value: &Value) -> Option<LaunchClaim> {
    serde_json::from_slice(&from_base64(value)).ok()
}

impl Etcd {
    pub fn launch_claim(&self) -> Result<Option<LaunchClaim>, String> {
        Ok(self.value_of(&self.launch_key)?.as_ref().and_then(claim_in))
    }

    /// Replaces the claim by what `change` makes of it, if anything, in one step. Returns the claim that stands then.
    /// The `masters` are those of the launch that is written.
    pub fn change_claim(
        &self,
        masters: &[SocketAddr],
        change: impl Fn(Option<&LaunchClaim>) -> Option<LaunchClaim>,
    ) -> Result<Option<LaunchClaim>, String> {
        let put = |key, value: Value| json!({ "request_put": { "key": to_base64(key), "value": to_base64(value.to_string()) } });
        loop {
            let value = self.value_of(&self.launch_key)?;
            let found = value.as_ref().and_then(claim_in);
            let Some(new) = change(found.as_ref()) else { return Ok(found) };
            let puts =
                vec![put(&self.launch_key, json!(new)), put(&self.masters_key, json!([new.launch, masters]))];
            if self.transact(&[has_value(&to_base64(&self.launch_key), value.as_ref())], puts)? {
                return Ok(Some(new));
            }
        }
    }

    /// Ends the permits of a launch that `is_over`, and names no other. It does nothing if this user of etcd is allowed
    /// only another name's keys.
    pub fn void_claim(&self, is_over: impl Fn(LaunchId) -> bool) -> Result<(), String> {
        let void = |found: Option<&LaunchClaim>| {
            let found = found.filter(|it| !it.is_clean && it.head != 0 && is_over(it.launch))?;
            Some(LaunchClaim { head: 0, ..found.clone() })
        };
        empty_if_denied(self.change_claim(&[], void)).map(drop)
    }

    /// Empty unless this launch was the last to claim the job. With these it can be found while it has no leader.
    pub fn masters_of(&self, launch: LaunchId) -> Result<Vec<SocketAddr>, String> {
        let value = self.value_of(&self.masters_key)?.unwrap_or_default();
        let noted: Option<(LaunchId, _)> = serde_json::from_slice(&from_base64(&value)).ok();
        Ok(noted.filter(|(id, _)| *id == launch).map_or(Vec::new(), |(_, masters)| masters))
    }
}
