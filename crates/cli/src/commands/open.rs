//! The child process behind Python's `reshuffle.open`. It answers requests on its standard input until that is closed.
//!
//! A message is a count and then so many fields, each a length and its bytes. Numbers are little-endian `u64`, and an
//! absent field has the largest length. A request's first field is its verb. A reply's is empty, or else an error.
//!
//! | request | reply |
//! |---|---|
//! | none, at the start | the manifest's digest and its number of samples. Without a manifest, an absent field, and one with 8 bytes for each file's name and version |
//! | `keys`, a cursor (empty at first) | the next cursor (absent at the end), and some keys in one field, with zero bytes between them |
//! | `has`, keys | for each key, an empty field or an absent one |
//! | `get`, keys | for each key, its sample or an absent field |
//! | `first`, keys | as for `get`, but only for as many of the first keys as make a page |

use std::{
    io::{self, BufWriter, Read, Write, stdin, stdout},
    sync::mpsc,
};

use anyhow::{Result, bail};
use reshuffle_corpus::{Cursor, Inspector, Location};
use reshuffle_plan::grid::SampleSet;
use reshuffle_program::{corpus::SelectionFlags, flags, host, pinning::ManifestPlace, takedowns::Takedowns};

const ABSENT: u64 = u64::MAX;

type Fields = Vec<Option<Vec<u8>>>;

#[derive(clap::Args)]
pub struct Args {
    /// A folder or one file of many samples, as a path or under s3://, gs://, az:// or http(s)://
    #[arg(long, value_parser = flags::location(), required_unless_present = "source")]
    corpus: Option<Location>,
    /// The corpus's manifest [default: none, so that nothing is verified]
    #[arg(long, value_name = "PATH_OR_URL", value_parser = ManifestPlace::parser())]
    manifest: Option<ManifestPlace>,
    #[command(flatten)]
    selection: SelectionFlags,
}

pub fn run(args: Args) -> Result<()> {
    let (sender, requests) = mpsc::channel();
    // This thread also notices that the parent has gone while a request is being answered.
    reshuffle_threads::spawn(move || {
        while read_message(&mut stdin().lock()).is_ok_and(|request| sender.send(request).is_ok()) {}
        host::exit(0)
    });
    let (mut inspector, greeting) = match open(&args) {
        Ok(opened) => opened,
        Err(error) => return reply(Err(error)),
    };
    reply(Ok(greeting))?;
    requests.iter().try_for_each(|request| reply(answer(&mut inspector, &request)))
}

fn open(args: &Args) -> Result<(Inspector, Fields)> {
    let corpus = args.selection.of(&args.selection.location(args.corpus.as_ref())?);
    let Some(place) = &args.manifest else {
        let inspector = Inspector::without_manifest(&corpus.location, &corpus.index_options())?;
        let versions = inspector.versions().into_iter().flat_map(u64::to_le_bytes).collect();
        return Ok((inspector, vec![None, Some(versions)]));
    };
    let manifest = place.inspect(&corpus)?;
    let takedowns = Takedowns::read(place)?;
    let taken_down = SampleSet::union(&takedowns.apply_to(&manifest)?);
    let hidden = manifest.ids_if_chosen(&taken_down)?.len() as u64;
    let samples = (manifest.sizes().all_samples() - hidden).to_le_bytes();
    let inspector = Inspector::with_manifest(&corpus.location, &manifest, corpus.staging_root)?;
    Ok((inspector, vec![Some(manifest.digest().into()), Some(samples.into())]))
}

fn answer(inspector: &mut Inspector, request: &[Vec<u8>]) -> Result<Fields> {
    match request.split_first().map(|(verb, fields)| (&verb[..], fields)) {
        Some((b"keys", [cursor])) => {
            let cursor = match cursor.as_chunks().0 {
                &[source, file, sample] => {
                    let [source, file, sample] = [source, file, sample].map(u64::from_le_bytes);
                    Cursor { source, file, sample }
                }
                _ => Cursor::default(),
            };
            let (keys, next) = inspector.keys(cursor)?;
            let next = next.map(|it| [it.source, it.file, it.sample].map(u64::to_le_bytes).concat());
            Ok(vec![next, Some(keys.join(&0))])
        }
        Some((b"has", keys)) => keys.iter().map(|key| Ok(inspector.contains(key)?.then(Vec::new))).collect(),
        Some((b"get", keys)) => Ok(inspector.read_all(keys)?),
        Some((b"first", keys)) => Ok(inspector.read_first(keys)?),
        _ => {
            bail!("the reshuffle program and the Python package are of different versions; install both anew")
        }
    }
}

fn read_message(from: &mut impl Read) -> io::Result<Vec<Vec<u8>>> {
    fn number(from: &mut impl Read) -> io::Result<u64> {
        let mut bytes = [0; 8];
        from.read_exact(&mut bytes).map(|()| u64::from_le_bytes(bytes))
    }
    let count = number(from)?;
    let field = |_| {
        let (length, mut field) = (number(from)?, Vec::new());
        from.by_ref().take(length).read_to_end(&mut field).map(|_| field)
    };
    (0..count).map(field).collect()
}

fn reply(outcome: Result<Fields>) -> Result<()> {
    let (error, fields) = match outcome {
        Ok(fields) => (String::new(), fields),
        Err(error) => (format!("{error:#}"), Vec::new()),
    };
    let mut out = BufWriter::with_capacity(64 << 10, stdout().lock());
    out.write_all(&(1 + fields.len() as u64).to_le_bytes())?;
    for field in [Some(error.into_bytes())].into_iter().chain(fields) {
        out.write_all(&field.as_ref().map_or(ABSENT, |it| it.len() as u64).to_le_bytes())?;
        out.write_all(&field.unwrap_or_default())?;
    }
    Ok(out.flush()?)
}
