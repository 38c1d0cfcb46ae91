//! What only an object store can throw at us.

use reshuffle_corpus::{IndexProgress, IndexStage, index};
use reshuffle_test_s3::{ACCESS_KEY, Fault};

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
            let indexed =
                index(&corpus.location, &corpus.manifest_path(), &Default::default(), &replace_once_listed);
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
