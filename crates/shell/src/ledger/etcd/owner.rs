//! Which folder of `reshuffle up` a job's keys belong to. Its copies know the keys' name too, and must not write them.

use std::{thread, time::Instant};

use serde_json::json;

use super::{
    ANSWER_WITHIN, Etcd,
    gateway::{from_base64, to_base64},
    has_value,
    lease::LEASE,
    runs::range_of,
};

/// Between the two fields of an [`Owner`]. No path has it.
const SEPARATOR: char = '\0';

#[derive(Clone, Debug, PartialEq)]
pub struct Owner {
    /// Where the folder was when it last started.
    pub path: String,
    /// What stays when the folder is renamed, and differs in a copy. 0.1.0 and 0.2.0 noted none.
    pub identity: Option<String>,
}

impl Owner {
    fn is_same_folder(&self, other: &Self) -> bool {
        match (&self.identity, &other.identity) {
            (Some(ours), Some(theirs)) => ours == theirs,
            _ => self.path == other.path,
        }
    }

    fn parse(note: &[u8]) -> Self {
        let note = String::from_utf8_lossy(note);
        let mut fields = note.split(SEPARATOR).map(String::from);
        Self { path: fields.next().unwrap_or_default(), identity: fields.next() }
    }

    fn note(&self) -> String {
        self.identity.as_ref().map_or(self.path.clone(), |it| format!("{}{SEPARATOR}{it}", self.path))
    }
}

impl Etcd {
    pub fn owner(&self) -> Result<Option<Owner>, String> {
        Ok(self.value_of(&self.folder_key)?.map(|value| Owner::parse(&from_base64(&value))))
    }

    /// Whether a master leads for longer than the lease of a dead one would last.
    pub fn stays_led(&self) -> Result<bool, String> {
        let began = Instant::now();
        while self.leading_launch()?.is_some() {
            if began.elapsed() > 2 * LEASE {
                return Ok(true);
            }
            thread::sleep(LEASE / 20);
        }
        Ok(false)
    }

    /// Notes `claimant` as the owner, unless another folder is, which is then returned. `unnoted` stands in where
    /// etcd has no note, as after 0.1.0.
    pub fn claim_for(&self, claimant: &Owner, unnoted: Option<&Owner>) -> Result<Option<Owner>, String> {
        let key = to_base64(&self.folder_key);
        loop {
            let value = self.value_of(&self.folder_key)?;
            match value.as_ref().map(|value| Owner::parse(&from_base64(value))).or(unnoted.cloned()) {
                Some(owner) if owner == *claimant => return Ok(None),
                Some(owner) if !owner.is_same_folder(claimant) => return Ok(Some(owner)),
                _ => {}
            }
            let put = json!({ "request_put": { "key": key, "value": to_base64(claimant.note()) } });
            if self.transact(&[has_value(&key, value.as_ref())], vec![put])? {
                return Ok(None);
            }
        }
    }

    /// Copies the job's record, as it is at one moment, to a name that nobody uses yet.
    pub fn copy_record_to(&self, job: &str) -> Result<(), String> {
        let (start, target) = (&self.root, self.of_job(job).root);
        let answer = self.gateway.read_many(&range_of(start))?;
        for pair in answer["kvs"].as_array().into_iter().flatten() {
            let key = String::from_utf8_lossy(&from_base64(&pair["key"])).into_owned();
            if ![&self.leader_key, &self.folder_key, &self.launch_key, &self.masters_key].contains(&&key) {
                let put =
                    json!({ "key": to_base64(key.replacen(start, &target, 1)), "value": pair["value"] });
                self.gateway.call("kv/put", &put, ANSWER_WITHIN)?;
            }
        }
        Ok(())
    }
}
