use clap::{Args, Command, FromArgMatches};
use serde::Serialize;

use super::*;
use crate::settings::words;

const CORPUS: &str = "--corpus /data --format=tokens --exclude=*.md --exclude=-x --validation=val --train-on=test \
    --allow-missing-shards --trust-corpus --max-bad-rows 3 --columns a,b --window 16 --token-bytes 2 --staging /staged --senders-at a:1,b:1 \
    --manifest /copy --copy-of=s3://bucket/job.manifest";
const FOLLOWER: &str = "--master a:1,[::1]:2 --job j --keep-trying --metrics a:3 --credentials /keys";
const JOB: &str = "--seed 18446744073709551615 --scheme grid --spare 1.5 --transport multicast --rate 800000000 \
    --peer-rate 1000 --loss 0.01 --loss-burst 2 --loss-for=w1=0.5 --loss-for=w2=1 --repair resend --evict-after 2.5 \
    --readers 8 --rounds 2 --repeat=web=0.3 --order-seed 4 --epoch-offset 5 --multicast-range 239.1.0.0/16 \
    --max-groups 7 --multicast-port 9 --mtu 1500 --ttl 2";

/// Each line must come back word for word.
fn assert_round_trips<T: Args + FromArgMatches + Serialize>(lines: &[&str]) {
    for line in lines {
        let command = T::augment_args(Command::new("").no_binary_name(true));
        let settings = T::from_arg_matches(&command.try_get_matches_from(line.split(' ')).unwrap()).unwrap();
        assert_eq!(words(&settings).unwrap().join(" "), *line);
    }
}

#[test]
fn a_masters_flags_come_back_as_they_were_typed() {
    assert_round_trips::<MasterSettings>(&[
        &format!(
            "--name m1 --job j --dir /m --listen a:1 --members a,b --launch 7 --etcd http://a:1,http://b:1 \
             --etcd-job e --former-etcd-job f --keep-trying --allow-unnamed {CORPUS} --metrics a:2 {JOB} --credentials /keys"
        ),
        "--name m0 --dir /m --listen a:1 --workers 3 --corpus /data --copy-of --seed 0 --spare 10 --loss 0 \
         --loss-burst 1 --repair parity --evict-after 600 --insecure",
        "--name m0 --dir /m --listen a:1 --workers 3 --corpus /data --seed 0 --spare 2 --loss 0 \
         --loss-burst 1 --repair parity --evict-after never --insecure",
    ]);
}

#[test]
fn the_other_nodes_flags_come_back_as_they_were_typed() {
    let ports = "--interface eth0 --port-for-workers 5";
    assert_round_trips::<SenderSettings>(&[&format!(
        "--name s1 {CORPUS} --answer-at a:1 --threads 3 {ports} {FOLLOWER}"
    )]);
    assert_round_trips::<RelaySettings>(&[
        &format!("--name r1 --listen a:0 --advertise [::1] {FOLLOWER}"),
        "--name r0 --master a:1",
    ]);
    assert_round_trips::<WorkerSettings>(&[
        &format!(
            "--name w1 --dir /w --disk 9 --trust-hashes-for 0.25 --allow-group {ports} --new-seed 3 --launch 7 \
             --allow-unnamed --erase-by=/b --erase-by=/a --erase-under /staged {FOLLOWER}"
        ),
        "--name w0 --dir=-w --own-spare 0.5 --direct-writes-from 9 --master a:1",
    ]);
}

#[test]
fn a_field_that_has_no_form_as_a_flag_is_an_error() {
    #[derive(Args, Serialize)]
    struct Flags {
        #[arg(long, value_parser = crate::units::duration)]
        wait: std::time::Duration,
    }
    assert!(words(&Flags { wait: std::time::Duration::ZERO }).is_err());
}
