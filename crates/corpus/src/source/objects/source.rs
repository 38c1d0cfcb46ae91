//! Lists objects and reads ranges of them, the same way in every kind of store.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, OnceLock, mpsc},
    time::{Duration, SystemTime},
};

use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::{
    GetOptions, GetResult, ObjectStoreExt,
    list::{PaginatedListOptions, PaginatedListStore},
    path::Path,
};
use tokio::sync::watch;

use super::{
    awaited::Wanted,
    client::{self, Client, block_on},
    download_pace,
    failure::{Failure, settings_remedy},
    lone_requests::Purpose,
    markers::{self, Listed, ParentFinder},
    requests::{Repeats, max_reads},
    retry::Retrier,
    traffic,
    versions::stamp,
};
use crate::{
    Change, CorpusError, Location, ObjectUrl,
    doubt::{Doubt, DoubtKind},
    file_kind::{Sidecar, file_name, folder_of, is_folder_marker},
    filter::Filter,
    key::printable,
    object_url::Store,
    source::{
        PendingRead,
        interface::{Companion, File, FileTime, Part, Patience, Reads, RemoteSource, Source},
    },
};

/// Threads for reads of megabytes, each of which holds that much memory.
const LARGE_READS: usize = 32;
/// The most begun reads of one call to read ahead. A request that only waits for its turn takes kilobytes too.
const BEGUN_READS: usize = 128;
/// For a listing that lacks ETags.
const LISTING_HEADS: usize = 32;
/// The pauses are few, since a server may fail for one path for ever, and each launch of a job asks again.
const PAUSES_FOR_A_FAILING_FILE_MS: [u64; 8] = [50, 50, 100, 200, 300, 500, 800, 1000];
/// Once one file has failed for good, the others get only so many of those pauses.
const PAUSES_AFTER_A_FAILED_FILE: usize = 3;
const JUST_LISTED: &str = "it was just listed, and is now not found";

type Found<'a> = &'a (dyn Fn(File) + Sync);

#[derive(Clone)]
pub struct Objects {
    location: Location,
    pub(super) store: Store,
    pub(super) client: Client,
    pub(super) repeats: Arc<Repeats>,
    pub(super) retrier: Arc<Retrier>,
    /// `s3://bucket/`
    url: String,
    /// Keys are relative to this. Empty, or ends in a slash.
    pub(super) root: String,
    /// The files, sorted, if the corpus is those and not all of `root`.
    only: Option<Arc<[String]>>,
    /// One that the store has been seen to serve.
    known_object: Arc<OnceLock<Path>>,
    /// The files that [`Self::look_for`] has given up on, by their URLs, each with its last failure.
    unanswered: Arc<Mutex<BTreeMap<String, String>>>,
    /// The first file that a check was denied.
    denial: Arc<OnceLock<Doubt>>,
    /// A companion's one file need not exist, and a site may have a page for every path.
    pub(super) is_companion: bool,
    pub(super) abandoned: watch::Receiver<()>,
}

impl Objects {
    pub fn new(url: &ObjectUrl, patience: Patience) -> Result<Self, CorpusError> {
        Self::through(url, patience, || client::connect(url, Purpose::ReadingACorpus))
    }

    pub(super) fn through(
        url: &ObjectUrl,
        patience: Patience,
        connect: impl FnOnce() -> Result<Client, String>,
    ) -> Result<Self, CorpusError> {
        let (location, store) = (Location::Objects(url.clone()), url.store);
        let client = connect().map_err(|cause| {
            CorpusError::unusable(
                url.to_string(),
                format!("cannot be opened: {cause}"),
                settings_remedy(store),
            )
        })?;
        let (root, only) = url.root_and_files();
        let retrier = Arc::new(Retrier::new(url, patience, client.login.clone()));
        Ok(Self {
            location,
            store,
            client,
            repeats: Arc::default(),
            retrier,
            url: url.base(),
            root,
            only: only.map(Arc::from),
            known_object: Arc::default(),
            unanswered: Arc::default(),
            denial: Arc::default(),
            is_companion: false,
            abandoned: traffic::watch_for_abandonment(),
        })
    }

    pub(super) fn prefix(&self) -> Option<&str> {
        Some(&self.root[..]).filter(|root| !root.is_empty())
    }

    pub(super) fn object(&self, path: &[u8]) -> Result<Path, CorpusError> {
        let is_named = |text: &&str| {
            self.only
                .as_ref()
                .is_none_or(|only| only.binary_search_by(|name| name.as_str().cmp(text)).is_ok())
        };
        let text = str::from_utf8(path).ok().filter(is_named);
        let object = text.and_then(|text| Path::parse(format!("{}{text}", self.root)).ok());
        object.ok_or_else(|| self.changed(path, Change::Removed))
    }

    /// `None` for what is not a file of the corpus.
    async fn describe(&self, listed: Listed, filter: &Filter) -> Result<Option<File>, CorpusError> {
        let Listed { meta: listed, has_children } = listed;
        let path = listed.location.as_ref().strip_prefix(&self.root).unwrap_or_default().as_bytes();
        if path.is_empty()
            || filter.hides(path)
            || (listed.size == 0 && (has_children || is_folder_marker(path)))
        {
            return Ok(None);
        }
        if listed.size > 0 && listed.e_tag.is_some() && !has_children && !self.store.is_web() {
            self.known_object.get_or_init(|| listed.location.clone());
            return Ok(Some(File { path: path.into(), stamp: stamp(&listed, self.store) }));
        }
        // Some stores list no ETags, and WebDAV may list others than it serves. And what is listed as `cat` may be
        // a folder's marker, which a request for that name shows.
        let file = self.head(path).await?;
        // A marker with a body is listed under its folder's name, and may have no children.
        if file.is_none() && listed.size > 0 && !has_children && !self.is_marker(path).await? {
            return Err(CorpusError::Unavailable { name: self.name(path), cause: JUST_LISTED.into() });
        }
        Ok(file.filter(|file| file.stamp.bytes == listed.size || listed.size > 0))
    }

    pub(super) async fn head(&self, path: &[u8]) -> Result<Option<File>, CorpusError> {
        let object = self.object(path)?;
        match self.ask_for_headers(&object).await {
            Ok(reply) if markers::are_of_a_folder(&reply.attributes) => Ok(None),
            Ok(reply) => {
                self.known_object.get_or_init(|| object.clone());
                Ok(Some(File { path: path.into(), stamp: stamp(&reply.meta, self.store) }))
            }
            Err(Failure { status: Some(404), .. }) => Ok(None),
            Err(failure) => Err(failure.about(self.name(path), self.store)),
        }
    }

    /// A bucket's answer to a HEAD has no body, and so no code that says whether a 400 will pass. That to a GET has.
    pub(super) async fn ask_for_headers(&self, object: &Path) -> Result<GetResult, Failure> {
        let ask = async |options: GetOptions| {
            let wanted = || Some(Wanted::object(object, &options));
            self.retrier.ask_for(wanted, || self.client.objects.get_opts(object, options.clone())).await
        };
        let head = || GetOptions { head: true, ..Default::default() };
        match ask(head()).await {
            Err(Failure { status: Some(400), .. }) if !self.store.is_web() => {}
            reply => return reply,
        }
        match ask(GetOptions { range: Some((0..1).into()), ..Default::default() }).await {
            // An empty object has no first byte.
            Err(Failure { status: Some(416), .. }) => ask(head()).await,
            reply => reply,
        }
    }

    async fn is_marker(&self, path: &[u8]) -> Result<bool, CorpusError> {
        let reply = self.ask_for_headers(&self.object(path)?).await;
        Ok(reply.is_ok_and(|reply| markers::are_of_a_folder(&reply.attributes)))
    }

    /// Asks for a file that need not exist. A web server may answer a path that it lacks as in an outage, which must not
    /// be waited out. So a file that keeps failing while a known one is served is noted as unanswered, and gives `None`.
    async fn look_for(&self, path: &[u8]) -> Result<Option<File>, CorpusError> {
        let (Some(client), Some(known)) = (&self.client.without_retries, self.known_object.get()) else {
            return self.head(path).await;
        };
        let (object, name) = (self.object(path)?, self.name(path));
        if self.unanswered.lock().unwrap().contains_key(&name) {
            return Ok(None);
        }
        let mut pauses = PAUSES_FOR_A_FAILING_FILE_MS.into_iter().enumerate();
        loop {
            let failure = match client.head(&object).await.map_err(Failure::from) {
                Ok(meta) => return Ok(Some(File { path: path.into(), stamp: stamp(&meta, self.store) })),
                Err(Failure { status: Some(429), .. }) => return self.head(path).await,
                Err(failure) if failure.is_outage() => failure,
                Err(failure @ Failure { status: Some(401 | 403), .. }) => {
                    return Err(failure.about(name, self.store));
                }
                Err(_) => return Ok(None),
            };
            let served = self.ask_for_headers(known).await;
            served.map_err(|failure| failure.about(self.location.to_string(), self.store))?;
            let is_the_first = self.unanswered.lock().unwrap().is_empty();
            match pauses.next().filter(|&(count, _)| is_the_first || count < PAUSES_AFTER_A_FAILED_FILE) {
                Some((_, pause_ms)) => tokio::time::sleep(Duration::from_millis(pause_ms)).await,
                None => {
                    self.unanswered.lock().unwrap().insert(name, failure.cause.to_string());
                    return Ok(None);
                }
            }
        }
    }

    /// Stores deny a missing file to keys that may not list its folder. So a denial means "missing" if the keys work, a
    /// made-up name beside the file is denied too, and the denial repeats. Any other is noted, and gives `None` too.
    async fn look_past_a_denial(&self, path: &[u8]) -> Result<Option<File>, CorpusError> {
        let is_denied =
            |outcome: &Result<_, CorpusError>| outcome.as_ref().is_err_and(CorpusError::is_denied);
        let first = self.look_for(path).await;
        if !is_denied(&first) {
            return first;
        }
        let made_up = [folder_of(path), b"no-such-", file_name(path)].concat();
        let mut hides_what_it_lacks =
            is_denied(&Self { only: None, ..self.clone() }.look_for(&made_up).await);
        if let Some(known) = self.known_object.get() {
            let served = self.ask_for_headers(known).await;
            hides_what_it_lacks &= served.is_ok();
        }
        match self.look_for(path).await {
            Err(error) if error.is_denied() => {
                Doubt::of_a_denial(&error)
                    .into_iter()
                    .filter(|_| !hides_what_it_lacks)
                    .for_each(|it| self.note_a_denial(it));
                Ok(None)
            }
            outcome => outcome,
        }
    }

    async fn report(
        &self,
        listed: Vec<Listed>,
        filter: &Filter,
        found: Found<'_>,
    ) -> Result<(), CorpusError> {
        let files = stream::iter(listed).map(|listed| self.describe(listed, filter));
        let files: Vec<_> = files.buffer_unordered(LISTING_HEADS).try_collect().await?;
        for file in files.into_iter().flatten() {
            found(file);
        }
        Ok(())
    }

    async fn list_pages(
        &self,
        pages: &dyn PaginatedListStore,
        filter: &Filter,
        found: Found<'_>,
    ) -> Result<(), CorpusError> {
        let (prefix, mut options) = (self.prefix(), PaginatedListOptions::default());
        let mut parents = ParentFinder::default();
        loop {
            let wanted = || Some(Wanted::Page { token: options.page_token.clone() });
            let page = self.retrier.ask_for(wanted, || pages.list_paginated(prefix, options.clone())).await;
            let page = page.map_err(|failure| failure.about(self.location.to_string(), self.store))?;
            let token = page.page_token.filter(|token| !token.is_empty());
            if token.is_some() && token == options.page_token {
                let cause = "the store gives one page of its listing again and again".into();
                return Err(CorpusError::Unavailable { name: self.location.to_string(), cause });
            }
            options.page_token = token;
            let (mut objects, raw) = (page.result.objects, self.client.raw_pages.take_last());
            raw.drop_folders(&mut objects);
            self.report(parents.add(objects, options.page_token.is_none()), filter, found).await?;
            if options.page_token.is_none() && raw.is_truncated {
                return Err(CorpusError::unusable(
                    self.location.to_string(),
                    "cannot be listed to its end, since the store lacks ListObjectsV2",
                    "name the files, as in s3://bucket/train-{000..127}.tar, or copy them to a folder",
                ));
            } else if options.page_token.is_none() {
                return Ok(());
            }
        }
    }

    /// Goes one folder at a time, since most WebDAV servers refuse to list a whole tree.
    async fn list_webdav(&self, filter: &Filter, found: Found<'_>) -> Result<(), CorpusError> {
        let failed = |failure| match failure {
            Failure { status: Some(400 | 403 | 405 | 501), .. } => CorpusError::unusable(
                self.location.to_string(),
                "cannot be listed, which takes a server with WebDAV",
                "name the files, as in https://host/data/train-{000..127}.parquet",
            ),
            failure => failure.about(self.location.to_string(), self.store),
        };
        let mut folders =
            vec![Path::parse(&self.root).map_err(|error| failed(object_store::Error::from(error).into()))?];
        while let Some(folder) = folders.pop() {
            let listing = self
                .retrier
                .ask(|| self.client.objects.list_with_delimiter(Some(&folder)))
                .await
                .map_err(failed)?;
            // object_store takes a folder that is not found for an empty one.
            if self.client.raw_pages.take_last().is_missing
                && folder.as_ref() != self.root.trim_end_matches('/')
            {
                let name = printable(format!("{}{folder}", self.url).as_bytes());
                return Err(CorpusError::Unavailable { name, cause: JUST_LISTED.into() });
            }
            self.report(ParentFinder::default().add(listing.objects, true), filter, found).await?;
            folders.extend(listing.common_prefixes);
        }
        Ok(())
    }

    async fn list_named(
        &self,
        names: &[String],
        filter: &Filter,
        found: Found<'_>,
    ) -> Result<(), CorpusError> {
        let head = async |name: &String| {
            let missing = || {
                let remedy = "check the URL, and end it with a slash if it is a folder";
                CorpusError::unusable(self.name(name.as_bytes()), "does not exist", remedy)
            };
            let is_excused = filter.excuses(name.as_bytes());
            match self.head(name.as_bytes()).await {
                Ok(None) if is_excused || filter.is_lenient() => Ok(()),
                // That is how S3 tells keys that may not list of a missing object.
                Err(error) if is_excused && error.is_denied() => Ok(()),
                file => file?.map(found).ok_or_else(missing),
            }
        };
        let wanted = names.iter().filter(|name| !filter.matches(name.as_bytes()));
        stream::iter(wanted).map(head).buffered(LISTING_HEADS).try_collect().await
    }

    /// The log that lies in `folder`, which ends in a slash. If that may not be listed, its `usual_names` are asked for.
    /// The denial stands if they are missing, since a catalogue gives a log's files random names.
    async fn log_in(&self, folder: &str, usual_names: &[&str]) -> Result<Option<Sidecar>, CorpusError> {
        let first_log = async || {
            let mut options = PaginatedListOptions { delimiter: Some("/".into()), ..Default::default() };
            loop {
                let (listing, token) = match &self.client.pages {
                    Some(pages) => {
                        let page = pages.list_paginated(Some(folder), options.clone()).await?;
                        (page.result, page.page_token)
                    }
                    None => {
                        (self.client.objects.list_with_delimiter(Some(&Path::parse(folder)?)).await?, None)
                    }
                };
                let records =
                    listing.objects.iter().filter_map(|it| Sidecar::of(it.location.as_ref().as_bytes()));
                let log = records.map(|(record, _)| record).find(|record| record.is_log());
                options.page_token = token.filter(|token| !token.is_empty());
                if log.is_some() || options.page_token.is_none() {
                    return Ok(log);
                }
            }
        };
        let about = |failure: Failure| {
            failure.about(printable(format!("{}{folder}", self.url).as_bytes()), self.store)
        };
        let mut denial = match self.retrier.ask(first_log).await.map_err(about) {
            Err(error) if !error.is_transient() => Some(error).filter(CorpusError::is_denied),
            found => return found,
        };
        let bucket = Self { root: String::new(), ..self.clone() };
        for path in usual_names.iter().map(|name| format!("{folder}{name}")) {
            match bucket.look_for(path.as_bytes()).await {
                Ok(Some(_)) => return Ok(Sidecar::of(path.as_bytes()).map(|(log, _)| log)),
                Err(error) if error.is_transient() => return Err(error),
                Err(error) if error.is_denied() => denial = Some(error),
                _ => {}
            }
        }
        denial.map_or(Ok(None), Err)
    }

    async fn read_part(&self, part: Result<Part, CorpusError>) -> Result<Vec<u8>, CorpusError> {
        let (file, range) = part?;
        let mut bytes = vec![0; (range.end - range.start) as usize];
        self.read(&file, range.start, &mut bytes, None).await.map(|()| bytes)
    }
}

impl RemoteSource for Objects {
    fn max_reads(&self) -> usize {
        max_reads()
    }

    fn read_ahead(&self, parts: Vec<Result<Part, CorpusError>>, done: Box<dyn FnOnce(Reads) + Send>) {
        let objects = self.clone();
        client::spawn(async move {
            let mut reads = Reads::with_capacity(parts.len());
            let mut replies = stream::iter(parts).map(|part| objects.read_part(part)).buffered(BEGUN_READS);
            while !reads.last().is_some_and(Result::is_err)
                && let Some(read) = replies.next().await
            {
                reads.push(read);
            }
            done(reads);
        });
    }

    fn begin_read(&self, (file, range): Part) -> PendingRead {
        let (objects, (done, reply), arrived_bytes) = (self.clone(), mpsc::channel(), Arc::default());
        let counter = Arc::clone(&arrived_bytes);
        let task = client::spawn(async move {
            let _turn = download_pace::turn().await;
            let mut bytes = vec![0; (range.end - range.start) as usize];
            _ = done.send(objects.read(&file, range.start, &mut bytes, Some(&counter)).await.map(|()| bytes));
        });
        PendingRead { reply, arrived_bytes, task }
    }
}

impl Source for Objects {
    fn location(&self) -> &Location {
        &self.location
    }

    fn list(&self, filter: &Filter, found: &(dyn Fn(File) + Sync)) -> Result<(), CorpusError> {
        match (&self.only, &self.client.pages) {
            (Some(names), _) => block_on(self.list_named(names, filter, found)),
            (None, Some(pages)) => block_on(self.list_pages(&**pages, filter, found)),
            (None, None) => block_on(self.list_webdav(filter, found)),
        }
    }

    fn table_above(&self) -> Result<Option<(Sidecar, String)>, CorpusError> {
        let (mut table, mut denial) = (&self.root[..], None);
        while let Some(inner) = table.strip_suffix('/').filter(|_| self.only.is_none()) {
            table = &inner[..inner.rfind('/').map_or(0, |slash| slash + 1)];
            for (folder, usual_names) in Sidecar::LOG_FOLDERS {
                match block_on(self.log_in(&format!("{table}{folder}/"), usual_names)) {
                    Ok(Some(log)) => {
                        return Ok(Some((log, printable(format!("{}{table}", self.url).as_bytes()))));
                    }
                    Err(error) if error.is_denied() => _ = denial.get_or_insert(error),
                    outcome => _ = outcome?,
                }
            }
        }
        denial.map_or(Ok(None), Err)
    }

    fn enclosing_folders(&self) -> Vec<(Box<dyn Source>, Vec<u8>)> {
        let starts = [0].into_iter().chain(self.root.match_indices('/').map(|(slash, _)| slash + 1));
        let with_source = |(root, way_down): (&str, &str)| {
            let folder = Self { root: root.into(), only: None, ..self.clone() };
            (Box::new(folder) as Box<dyn Source>, way_down.into())
        };
        starts.map(|at| with_source(self.root.split_at(at))).collect()
    }

    fn is_a_whole_folder(&self) -> bool {
        self.only.is_none()
    }

    fn companion(&self, path: &[u8]) -> Result<Option<Companion>, CorpusError> {
        let source = Self {
            only: Some([String::from_utf8_lossy(path).into_owned()].into()),
            is_companion: true,
            ..self.clone()
        };
        match block_on(source.look_past_a_denial(path)) {
            Ok(Some(file)) => Ok(Some((Box::new(source), file))),
            Err(error) if error.is_transient() => Err(error),
            _ => Ok(None),
        }
    }

    fn may_have_companion(&self, path: &[u8]) -> Result<bool, CorpusError> {
        let apart = Self { denial: Arc::default(), ..self.clone() };
        Ok(apart.companion(path)?.is_some() || apart.denial.get().is_some())
    }

    fn note_a_denial(&self, doubt: Doubt) {
        _ = self.denial.set(doubt);
    }

    fn unanswered(&self) -> Option<Doubt> {
        let unanswered = self.unanswered.lock().unwrap();
        let Some((name, cause)) = unanswered.first_key_value() else { return self.denial.get().cloned() };
        let more = Some(unanswered.len() - 1).filter(|&it| it > 0).map(|it| format!(" and {it} more"));
        let more = more.unwrap_or_default();
        let problem = format!("may describe the corpus, but the server keeps failing for it{more}: {cause}");
        Some(Doubt::new(DoubtKind::Unanswered, name.clone(), problem))
    }

    /// The read checks the version, if there is one.
    fn read_at(&self, file: &File, offset: u64, into: &mut [u8]) -> Result<bool, CorpusError> {
        block_on(self.read(file, offset, into, None)).map(|()| !file.stamp.version.is_empty())
    }

    fn written_at(&self, path: &[u8], _: FileTime) -> Result<SystemTime, CorpusError> {
        let object = self.object(path)?;
        let meta = block_on(self.ask_for_headers(&object)).map(|reply| reply.meta);
        Ok(meta.map_err(|failure| failure.about(self.name(path), self.store))?.last_modified.into())
    }

    fn name(&self, path: &[u8]) -> String {
        printable(&[self.url.as_bytes(), self.root.as_bytes(), path].concat())
    }

    fn useful_concurrency(&self) -> usize {
        LARGE_READS
    }

    fn remote(&self) -> Option<&dyn RemoteSource> {
        Some(self)
    }

    fn scan_bytes(&self) -> usize {
        4 << 20
    }
}
