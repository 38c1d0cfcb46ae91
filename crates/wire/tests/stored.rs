//! What a release makes of a job record that an earlier or a later one has stored.

use reshuffle_wire::{
    legacy,
    message::{read_control, write_control},
    patch::Patch,
    record::{JobHolder, JobRecord},
    stored,
};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

#[derive(Serialize, Deserialize)]
struct Saved {
    holder: JobHolder,
}

/// A record with every kind of object in it, as the first release with named fields stored it. Never edit it.
fn stored_record() -> Value {
    let digest = [7; 32];
    let run = |end: u64| json!({ "end": end, "bytes_to_end": 10 * end, "smallest": 10, "largest": 10 });
    let spec = json!({
        "seed": 3, "scheme": "uncoded", "spare": 0.1 + 0.2, "corpus": digest,
        "sizes": { "runs": [run(40), run(60)], "uncompressed": [], "validation": [] },
        "classes": { "names": "", "depth": 0, "validation_depth": 0 },
        "grid": {
            "version": 1, "readers": 4, "rounds": 1, "order_seed": 3, "epoch_offset": 0,
            "sources": [
                { "name": "web", "samples": 40, "weight": 1_000_000, "added_at": null },
                { "name": "news", "samples": 20, "weight": 1_000_000, "added_at": 2 },
            ],
            "additions": [{ "digest": digest, "samples": 20, "flags": [], "extends": [] }],
            "removals": [{ "after_serial": 1, "from_epoch": 1, "samples": "AAg=" }],
        },
    });
    let workers = json!({
        "w0": {}, "w1": { "joining": 9 }, "w2": { "state": { "evicted": 1 } }, "w3": { "state": { "removed": 0 } },
    });
    let launch = json!({ "id": 1, "after_serial": 0, "has_other_members": false });
    json!({
        "run": "0000000000000000000000000000002a", "number": [1, 0, 2, 5, 8], "is_committed": true, "seal": [1, 2],
        "voters": { "w0": [1, 2], "w1": [3, 4] }, "earlier_voters": [],
        "payload": {
            "name": "job", "spec": spec, "is_early": false, "frontier": 6, "home": "/shared/manifest",
            "roster": { "version": 5, "launch": launch, "workers": workers },
            "release": { "serial": 7, "epoch": 2, "checkpoint": null, "members": ["w0", "w1"] },
        },
    })
}

fn opened(record: &Value) -> JobRecord {
    let saved = json!({ "holder": { "promised": record["number"], "record": record } });
    stored::from_tree::<Saved>(saved).unwrap().holder.record().unwrap().clone()
}

/// The bytes that the release which stored this record has sealed.
fn as_sealed(mut record: Value) -> Option<Vec<u8>> {
    record["seal"] = Value::Null;
    Some(stored::canonical(record))
}

/// Takes the record over a link, and then to a worker's disk and back.
fn after_a_round_trip(record: &JobRecord) -> JobRecord {
    let mut message = Vec::new();
    write_control(&Patch::between(None, record), &mut message);
    let received = read_control::<Patch>(&message).unwrap().0.apply(None).unwrap();
    let bytes = stored::to_bytes(&Saved { holder: JobHolder::new(record.number, received) });
    stored::from_bytes(&bytes, |it: &Saved| &it.holder).unwrap().holder.record().unwrap().clone()
}

/// If this fails after a field was added, leave that field out while it has its default. See `stored`.
#[test]
fn a_record_that_lacks_later_fields_opens_and_keeps_its_seal() {
    let record = opened(&stored_record());
    assert!(record.payload.spec.is_valid() && record.payload.unknown.is_none());
    assert_eq!(after_a_round_trip(&record), record);
    assert_eq!(stored::sealed_bytes(&record), as_sealed(stored_record()));
    assert_eq!(&blake3::hash(&stored::sealed_bytes(&record).unwrap()).to_hex()[..16], "c01e14193c59a273");
}

#[test]
fn a_record_with_an_unknown_field_opens_and_keeps_its_seal() {
    let known = opened(&stored_record());
    for place in ["", "/spec", "/spec/grid/sources/1", "/roster", "/roster/workers/w0", "/release"] {
        let mut later = stored_record();
        later["payload"].pointer_mut(place).unwrap()["added"] = json!({ "z": [1, 2.5], "a": "text" });
        let record = opened(&later);
        assert_eq!(
            (&record.payload.spec, &record.payload.roster),
            (&known.payload.spec, &known.payload.roster)
        );
        assert_eq!(after_a_round_trip(&record), record);
        assert_eq!(stored::sealed_bytes(&record), as_sealed(later), "{place}");
        assert_ne!(stored::sealed_bytes(&record), stored::sealed_bytes(&known));
    }
}

#[test]
fn a_worker_keeps_a_field_that_a_later_release_has_written_on_its_disk() {
    let mut later = stored_record();
    later["payload"]["spec"]["added"] = json!(1);
    let bytes = stored::to_bytes(&json!({ "holder": { "promised": later["number"], "record": later } }));
    let saved = stored::from_bytes(&bytes, |it: &Saved| &it.holder).unwrap();
    assert_eq!(stored::sealed_bytes(saved.holder.record().unwrap()), as_sealed(later));
}

#[test]
fn a_known_field_cannot_be_hidden_among_the_unknown() {
    let mut forged = opened(&stored_record());
    forged.payload.frontier = None;
    forged.payload.unknown = serde_json::from_value(json!(r#"[["","frontier",6]]"#)).unwrap();
    assert_eq!(stored::sealed_bytes(&forged), None);
}

#[test]
fn the_seal_of_an_earlier_release_covers_no_field_that_it_lacked() {
    let mut later = stored_record();
    assert!(legacy::sealed_bytes(&opened(&later)).is_some());
    later["payload"]["spec"]["added"] = json!(1);
    assert_eq!(legacy::sealed_bytes(&opened(&later)), None);
}
