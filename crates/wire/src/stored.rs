//! How the job record is stored, and what its seal covers.
//!
//! The record is a tree of named fields. Workers store it as MessagePack, and ledgers as JSON. Seals and the ledgers'
//! checksums cover [one encoding](canonical) of that tree, so they hold in either form.
//!
//! # Adding a field
//!
//! - Give it `#[serde(default)]`. Unless it is an `Option`, also give it a `skip_serializing_if` that leaves the default
//!   out. Earlier records then open, and their seals hold. `tests/stored.rs` fails if one does not.
//! - A field of `JobSpec` or `WorkerEntry` needs nothing more. Any other must be added to [`Patch`](crate::patch::Patch).
//! - Workers rebuild the record from patches, so the release must raise [the nodes' version](crate::version::NODES).
//! - An earlier release that opens the record ignores the field, and drops it in its next ballot. If that could give a
//!   wrong slice, the release must also raise the version numbers of both stored forms, and go on reading the present ones.

use base64::{Engine, engine::general_purpose::STANDARD};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::Value;

use crate::record::{Decisions, JobHolder, JobRecord};

/// Where a worker's record and a ledger both keep the job's [`Decisions`].
const DECISIONS: &str = "/holder/record/payload";

/// The fields of stored [`Decisions`] that this release does not know, at any depth. They are kept because the record's
/// seal covers them. The text is a JSON list of [`UnknownField`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UnknownFields(String);

/// The JSON pointer to the object that has the field, the field's name, and its value.
type UnknownField = (String, String, Value);

/// Encodes what a worker stores.
pub fn to_bytes(saved: &impl Serialize) -> Vec<u8> {
    rmp_serde::to_vec_named(saved).expect("writing to a Vec cannot fail")
}

/// Decodes what a worker has stored, which has a `holder`.
pub fn from_bytes<T: Serialize + DeserializeOwned>(bytes: &[u8], holder: fn(&T) -> &JobHolder) -> Option<T> {
    // Nearly always every field is known. That needs no tree, which is slow to build.
    let has_only_known_fields = |saved: &T| {
        holder(saved).record().is_none_or(|it| it.payload.unknown.is_none()) && to_bytes(saved) == bytes
    };
    let plain = rmp_serde::from_slice(bytes).ok().filter(has_only_known_fields);
    plain.or_else(|| from_tree(as_json(rmpv::decode::read_value(&mut &*bytes).ok()?)?))
}

pub fn to_tree(value: &impl Serialize) -> Value {
    serde_json::to_value(value).expect("a record is plain data")
}

/// Reads what a worker or a ledger has stored, which has a `holder`.
pub fn from_tree<T: DeserializeOwned>(mut saved: Value) -> Option<T> {
    if let Some(decisions) = saved.pointer_mut(DECISIONS) {
        *decisions = to_tree(&open(decisions.take())?);
    }
    serde_json::from_value(saved).ok()
}

/// The tree as MessagePack, with each object's fields sorted by name, and without those that are null.
pub fn canonical(mut tree: Value) -> Vec<u8> {
    normalize(&mut tree);
    to_bytes(&tree)
}

/// The bytes that the record's seal covers: all of its stored fields but the seal.
///
/// Absent if the record passes a known field off as unknown, which would hide that field and keep the seal.
pub fn sealed_bytes(record: &JobRecord) -> Option<Vec<u8>> {
    let mut tree = to_tree(record);
    tree["seal"] = Value::Null;
    if record.payload.unknown.is_some() {
        open(tree["payload"].clone()).filter(|reopened| *reopened == record.payload)?;
        restore_unknown_fields(&mut tree["payload"])?;
    }
    Some(canonical(tree))
}

fn open(mut stored: Value) -> Option<Decisions> {
    restore_unknown_fields(&mut stored)?;
    let known = Decisions::deserialize(&stored).ok()?;
    let mut unknown = Vec::new();
    normalize(&mut stored);
    find_unknown_fields(&stored, &to_tree(&known), "", &mut unknown);
    let unknown = (!unknown.is_empty()).then(|| UnknownFields(to_tree(&unknown).to_string()));
    Some(Decisions { unknown, ..known })
}

fn find_unknown_fields(stored: &Value, known: &Value, pointer: &str, found: &mut Vec<UnknownField>) {
    match (stored, known) {
        (Value::Object(stored), Value::Object(known)) => {
            for (name, value) in stored {
                let inner = format!("{pointer}/{}", name.replace('~', "~0").replace('/', "~1"));
                match known.get(name) {
                    Some(known) => find_unknown_fields(value, known, &inner, found),
                    None => found.push((pointer.into(), name.clone(), value.clone())),
                }
            }
        }
        (Value::Array(stored), Value::Array(known)) => {
            for (index, (value, known)) in stored.iter().zip(known).enumerate() {
                find_unknown_fields(value, known, &format!("{pointer}/{index}"), found);
            }
        }
        _ => {}
    }
}

/// Moves the fields that are listed as [`UnknownFields`] back to where the release that knew them had them.
fn restore_unknown_fields(decisions: &mut Value) -> Option<()> {
    let Some(listed) = decisions.as_object_mut()?.remove("unknown") else { return Some(()) };
    for (pointer, name, value) in serde_json::from_str::<Vec<UnknownField>>(listed.as_str()?).ok()? {
        decisions.pointer_mut(&pointer)?.as_object_mut()?.insert(name, value);
    }
    Some(())
}

fn normalize(tree: &mut Value) {
    match tree {
        Value::Array(items) => items.iter_mut().for_each(normalize),
        Value::Object(fields) => {
            fields.retain(|_, value| !value.is_null());
            fields.sort_keys();
            fields.values_mut().for_each(normalize);
        }
        _ => {}
    }
}

/// Bytes become base 64, as the record's types write them in JSON.
fn as_json(packed: rmpv::Value) -> Option<Value> {
    Some(match packed {
        rmpv::Value::Binary(bytes) => STANDARD.encode(bytes).into(),
        rmpv::Value::Array(items) => items.into_iter().map(as_json).collect::<Option<_>>()?,
        rmpv::Value::Map(fields) => {
            let name = |key: rmpv::Value| key.as_str().map_or_else(|| key.to_string(), str::to_owned);
            let fields = fields.into_iter().map(|(key, value)| Some((name(key), as_json(value)?)));
            Value::Object(fields.collect::<Option<_>>()?)
        }
        scalar => serde_json::to_value(scalar).ok()?,
    })
}
