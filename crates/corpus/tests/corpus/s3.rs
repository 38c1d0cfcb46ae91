//! What only an object store can throw at us.

use reshuffle_plan::SampleId;
use std::{fs, sync::mpsc, thread, time::Duration};

use reshuffle_corpus::{IndexOptions, IndexProgress, IndexStage, index};
use reshuffle_samples::{Corpus, Reads};
use reshuffle_test_s3::{ACCESS_KEY, CROWD, Fault};
use reshuffle_vetting::vetter;

use crate::support::*;

#[test]
fn a_listing_of_many_pages_is_complete() {
    in_s3(|corpus| {
        (0..1100).for_each(|n| corpus.put(n.to_string(), "x"));
        assert_eq!(corpus.index().unwrap().sizes().samples(), 1100);
    });
}

#[test]
fn a_wrong_secret_is_named_but_not_shown() {
    in_s3_with(&[("AWS_SECRET_ACCESS_KEY", "hunter2")], |corpus| {
        assert_refused(
            corpus.index(),
            &["s3://bucket/some/data", "SignatureDoesNotMatch", "AWS_SECRET_ACCESS_KEY"],
        );
        assert!(!format!("{:?}", corpus.index()).contains("hunter2"));
    });
}

#[test]
fn credentials_revoked_during_a_job_name_the_object() {
    in_s3(|corpus| {
        corpus.put("a", "x");
        let (opened, label) = corpus.open("a");
        corpus.fault(Fault::Revoked);
        assert_refused(read(&*opened, &label), &[&corpus.name("a"), "403", "AWS_ACCESS_KEY_ID"]);
        assert!(!format!("{:?}", read(&*opened, &label)).contains(ACCESS_KEY));
    });
}

#[test]
fn no_credentials_at_all_is_said_so() {
    let nowhere = ("AWS_METADATA_ENDPOINT", "http://127.0.0.1:1");
    in_s3_with(&[("AWS_ACCESS_KEY_ID", ""), ("AWS_SECRET_ACCESS_KEY", ""), nowhere], |corpus| {
        assert_refused(corpus.index(), &["s3://bucket/some/data", "no credentials"]);
    });
}

#[test]
fn a_malformed_endpoint_is_refused() {
    in_s3_with(&[("AWS_ENDPOINT_URL_S3", "localhost:9000")], |corpus| {
        assert_refused(corpus.index(), &["AWS_ENDPOINT_URL_S3", "https://host:port"]);
    });
}

#[test]
fn a_key_pasted_with_its_line_break_is_refused() {
    in_s3_with(&[("AWS_ACCESS_KEY_ID", "key\n")], |corpus| {
        assert_refused(corpus.index(), &["AWS_ACCESS_KEY_ID", "line break"]);
    });
}

#[test]
fn a_missing_bucket_is_named() {
    in_s3(|mut corpus| {
        corpus.location = "s3://nowhere/data".parse().unwrap();
        assert_refused(corpus.index(), &["s3://nowhere/data", "NoSuchBucket"]);
    });
}

#[test]
fn an_outage_is_transient() {
    in_s3(|corpus| {
        corpus.put("a", "x");
        let (opened, label) = corpus.open("a");
        corpus.fault(Fault::Down);
        let error = read(&*opened, &label).unwrap_err();
        assert!(error.is_transient() && error.to_string().contains(&corpus.name("a")), "{error}");
        corpus.fault(Fault::None);
        assert_eq!(read(&*opened, &label).unwrap(), b"x");
    });
}

#[test]
fn an_unreachable_store_is_transient() {
    in_s3_with(&[("AWS_ENDPOINT_URL_S3", "http://127.0.0.1:1")], |corpus| {
        let error = corpus.index().unwrap_err();
        assert!(error.is_transient() && error.to_string().contains("s3://bucket/some/data"), "{error}");
    });
}

#[test]
fn a_request_that_hangs_is_made_again() {
    in_s3_with(&[("AWS_READ_TIMEOUT", "1s")], |corpus| {
        corpus.put("a", "x");
        let (opened, label) = corpus.open("a");
        corpus.fault(Fault::HangOnce);
        assert_eq!(read(&*opened, &label).unwrap(), b"x");
    });
}

fn read_ahead(corpus: &dyn Corpus, samples: &[u64]) -> Reads {
    let (done, reads) = mpsc::channel();
    corpus.remote().unwrap().read_ahead(
        &Vec::from_iter(samples.iter().copied().map(SampleId)),
        Box::new(move |reads| done.send(reads).unwrap()),
    );
    reads.recv_timeout(Duration::from_secs(120)).expect("the reads never ended")
}

#[test]
fn reads_ahead_come_in_order_and_end_at_the_object_that_is_missing() {
    in_s3(|corpus| {
        // Samples are numbered by size.
        (0..40).for_each(|n| corpus.put(n.to_string(), noise(n, n as usize)));
        let (opened, _) = corpus.open("0");
        fs::remove_file(corpus.root.join("30")).unwrap();
        corpus.fault(Fault::Flaky);
        let mut reads = read_ahead(&*opened, &Vec::from_iter(0..40));
        assert_refused(reads.pop().unwrap(), &[&corpus.name("30"), "went missing"]);
        assert!(reads.into_iter().map(Result::unwrap).eq((0..30).map(|n| noise(n, n as usize))));
    });
}

#[test]
fn a_late_request_is_overtaken_once_it_is_known_what_is_usual() {
    in_s3_with(&[("AWS_READ_TIMEOUT", "1h")], |corpus| {
        corpus.put("a", "x");
        let (opened, _) = corpus.open("a");
        // These pay for two repeats. Only the last answer tells what is usual, so none of them is late, and uses one up.
        read_ahead(&*opened, &[0; 64]);
        corpus.fault(Fault::HangTwice);
        assert_eq!(read_ahead(&*opened, &[0]).pop().unwrap().unwrap(), b"x");
    });
}

#[test]
fn being_throttled_is_no_error_while_other_requests_are_served() {
    in_s3(|corpus| {
        corpus.put("cold", "x");
        corpus.put("hot", "y");
        let (opened, hot) = corpus.open("hot");
        corpus.fault(Fault::HotObject);
        thread::scope(|scope| {
            let throttled = scope.spawn(|| read(&*opened, &hot));
            while !throttled.is_finished() {
                read_ahead(&*opened, &[1 - hot.sample.0]);
                // Too few to tell what is usual, since a second try would share the refusals.
                thread::sleep(Duration::from_millis(500));
            }
            assert_eq!(throttled.join().unwrap().unwrap(), b"y");
        });
    });
}

#[test]
fn small_objects_are_indexed_hundreds_at_a_time() {
    in_s3(|corpus| {
        (0..CROWD).for_each(|n| corpus.put(n.to_string(), "x"));
        corpus.put("large", noise(0, 1 << 20));
        corpus.fault(Fault::AwaitsCrowd);
        assert_eq!(corpus.index().unwrap().sizes().bytes(), CROWD + (1 << 20));
    });
}

#[test]
fn indexing_is_pinned_to_the_etag_whether_or_not_the_store_helps() {
    in_s3(|corpus| {
        let replace_once_listed = |progress: IndexProgress| {
            if progress.stage == IndexStage::Hashing {
                corpus.put("a", "new");
            }
        };
        for fault in [Fault::None, Fault::Unconditional] {
            corpus.put("a", "old");
            corpus.fault(fault);
            let indexed = index(
                &corpus.location,
                &corpus.manifest_path(),
                &IndexOptions::vetted_by(vetter),
                &replace_once_listed,
            );
            assert_refused(indexed, &[&corpus.name("a"), "changed"]);
        }
    });
}

#[test]
fn a_job_reads_the_same_samples_under_a_new_etag() {
    in_s3(|corpus| {
        // This store's ETags follow the bytes, so the new one comes from the padding after the archive's end.
        let whole = shard(&[&entries(&[("a.bin", b"sample")])]);
        corpus.put("0.tar", [&whole[..], &[0; 512]].concat());
        let (opened, label) = corpus.open("0.tar/a");
        corpus.put("0.tar", [&whole[..], &[1; 512]].concat());
        assert!(label.matches(&read(&*opened, &label).unwrap()));
    });
}

#[test]
fn blocking_calls_work_inside_a_runtime() {
    in_s3(|corpus| {
        corpus.put("a", noise(1, 3 << 20));
        tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(async {
            let (opened, label) = corpus.open("a");
            assert!(read(&*opened, &label).unwrap() == noise(1, 3 << 20));
        });
    });
}
