//! etcd's v3 API over its JSON gateway, which needs neither gRPC nor protoc.

use std::{
    env,
    error::Error,
    fs,
    io::Read,
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use base64::{Engine, engine::general_purpose::STANDARD};
use reqwest::{
    Certificate, Identity, StatusCode, Url, blocking::Client, header::AUTHORIZATION, redirect::Policy,
};
use serde_json::{Value, json};

use super::{ANSWER_WITHIN, resolver::MemberResolver};

pub const CONNECT_WITHIN: Duration = Duration::from_millis(700);
/// A request is given the time that it takes to send at this rate, on top of its timeout.
const LEAST_BYTES_PER_S: f64 = 64e3;
const MOST_QUOTED_CHARACTERS: usize = 200;

pub struct Gateway {
    http: Client,
    members: Vec<String>,
    /// The member to try first: the last that did not fail.
    preferred: AtomicUsize,
    login: Option<Value>,
    token: Mutex<Option<String>>,
}

enum Failure {
    /// The request was certainly not carried out.
    NotSent(String),
    NeedsLogin(String),
    Other(String),
}

/// Checks an `--etcd` URL, and returns it without a trailing slash. Without a scheme it means TLS, if the
/// environment has certificates for that.
pub fn member_url(text: &str) -> Result<String, &'static str> {
    let is_set = |variable| env::var_os(variable).is_some_and(|value| !value.is_empty());
    let has_certificates = is_set("ETCDCTL_CACERT") || is_set("ETCDCTL_CERT");
    let scheme = if has_certificates { "https" } else { "http" };
    let url = Url::parse(&if text.contains("://") { text.into() } else { format!("{scheme}://{text}") }).ok();
    let url = url.filter(|url| matches!(url.scheme(), "http" | "https"));
    let url = url.ok_or("write etcd's address as http://HOST:PORT or https://HOST:PORT")?;
    if !url.username().is_empty() || url.password().is_some() {
        return Err("anyone can read a password in --etcd; set ETCDCTL_USER=NAME:PASSWORD instead");
    }
    if url.scheme() == "http" && has_certificates && is_set("ETCDCTL_USER") {
        return Err("etcd's password would go over plain HTTP, though certificates are set; \
             write https:// in --etcd, or unset ETCDCTL_CACERT and ETCDCTL_CERT");
    }
    Ok(url.as_str().trim_end_matches('/').into())
}

impl Gateway {
    /// Takes the login and certificates from the environment variables that etcdctl reads.
    pub fn new(members: Vec<String>) -> Result<Self, String> {
        // A login and certificates keep strangers from the job's record; neither gain nor cost was measured.
        // Off, since they must match how etcd was set up. Set them if it asks for them. No journal entry
        // weighs that (see docs/standby-masters.md); journal/bugs/security/secrets-in-the-clear.md has when
        // they mean TLS.
        let login = env::var("ETCDCTL_USER").ok().map(|user| {
            let apart = env::var("ETCDCTL_PASSWORD").ok().filter(|it| !it.is_empty());
            let both = apart.as_deref().map(|password| (&*user, password)).or(user.split_once(':'));
            let (name, password) = both.unwrap_or((&user, ""));
            json!({ "name": name, "password": password })
        });
        let http = http_client(members.iter().any(|url| url.starts_with("https:"))).map_err(|error| {
            let cause = root_cause(&*error);
            format!("cannot set up TLS to etcd: {cause}; check ETCDCTL_CACERT, ETCDCTL_CERT and ETCDCTL_KEY")
        })?;
        Ok(Self { http, members, preferred: AtomicUsize::new(0), login, token: Mutex::default() })
    }

    pub fn member_count(&self) -> usize {
        self.members.len()
    }

    pub fn call(&self, method: &str, request: &Value, timeout: Duration) -> Result<Value, String> {
        self.call_within(method, request, Some(timeout))
    }

    /// For keys that may hold megabytes. Their answer may take any time, as long as it keeps coming.
    pub fn read_many(&self, range: &Value) -> Result<Value, String> {
        self.call_within("kv/range", range, None)
    }

    /// Sends the request to the first member that can be reached. One that may have arrived is never repeated,
    /// since the first copy could take effect after a later request.
    fn call_within(&self, method: &str, request: &Value, timeout: Option<Duration>) -> Result<Value, String> {
        let (first, mut line) = (self.preferred.load(Relaxed), String::new());
        for turn in first..first + self.members.len() {
            let member = &self.members[turn % self.members.len()];
            let failure = match self.post_logged_in(member, method, request, timeout) {
                Ok(answer) => return Ok(answer),
                Err(failure) => failure,
            };
            self.preferred.store((turn + 1) % self.members.len(), Relaxed);
            let (Failure::NotSent(cause) | Failure::NeedsLogin(cause) | Failure::Other(cause)) = &failure;
            line = format!("etcd at {member} failed: {cause}");
            if !matches!(failure, Failure::NotSent(_)) {
                break;
            }
        }
        Err(line)
    }

    /// As [`Self::post`], but logs in first if there is a login and no valid token.
    fn post_logged_in(
        &self,
        member: &str,
        method: &str,
        request: &Value,
        timeout: Option<Duration>,
    ) -> Result<Value, Failure> {
        let token = || self.token.lock().expect("nothing panics under this lock");
        let known = token().clone();
        let Some(login) = &self.login else { return self.post(member, method, request, None, timeout) };
        if known.is_some() {
            let outcome = self.post(member, method, request, known.as_deref(), timeout);
            // Some releases of etcd answer a lapsed token by hanging up or not at all, so any failure ends the token.
            if outcome.is_err() {
                token().take_if(|current| Some(&*current) == known.as_ref());
            }
            if !matches!(outcome, Err(Failure::NeedsLogin(_))) {
                return outcome;
            }
        }
        let answer = match self.post(member, "auth/authenticate", login, None, timeout) {
            Err(Failure::Other(line)) if line.contains("authentication is not enabled") => Value::Null,
            outcome => outcome?,
        };
        let fresh = answer["token"].as_str();
        *token() = fresh.map(str::to_owned);
        self.post(member, method, request, fresh, timeout)
    }

    fn post(
        &self,
        member: &str,
        method: &str,
        request: &Value,
        token: Option<&str>,
        timeout: Option<Duration>,
    ) -> Result<Value, Failure> {
        let (mut post, request) = (self.http.post(format!("{member}/v3/{method}")), request.to_string());
        if let Some(timeout) = timeout {
            post = post.timeout(timeout + Duration::from_secs_f64(request.len() as f64 / LEAST_BYTES_PER_S));
        }
        if let Some(token) = token {
            post = post.header(AUTHORIZATION, token);
        }
        let mut response = post.body(request).send().map_err(|error| match root_cause(&error) {
            cause if error.is_connect() => Failure::NotSent(cause),
            cause => Failure::Other(cause),
        })?;
        let (status, mut body) = (response.status(), Vec::new());
        response.read_to_end(&mut body).map_err(|error| Failure::Other(root_cause(&error)))?;
        parse_answer(status, &body).map_err(|line| {
            match status == StatusCode::UNAUTHORIZED || line.contains("auth store is old") {
                true => Failure::NeedsLogin(line),
                false => Failure::Other(line),
            }
        })
    }
}

/// The answer's JSON, or the reason for a refusal in the server's own words. Those come as JSON from etcd itself, and
/// as plain text from its gateway or from a proxy.
fn parse_answer(status: StatusCode, body: &[u8]) -> Result<Value, String> {
    let answer: Value = serde_json::from_slice(body).unwrap_or_default();
    let message = ["/message", "/error/message", "/error"].iter().find_map(|at| answer.pointer(at)?.as_str());
    let line = match message.map(one_line) {
        Some(message) => message,
        None if status.is_success() && answer.is_object() => return Ok(answer),
        None => format!("it answers {status}: {:?}", one_line(&String::from_utf8_lossy(body))),
    };
    let remedy = if line.contains("CommonName") {
        "; with logins enabled, etcd's HTTP gateway takes only a client certificate that has no common name"
    } else if !answer.is_object() && (status.is_success() || status == StatusCode::NOT_FOUND) {
        "; that is not the client URL of etcd 3.4 or later, or its gateway is turned off"
    } else {
        ""
    };
    Err(line + remedy)
}

fn one_line(text: &str) -> String {
    text.split_whitespace().collect::<Vec<_>>().join(" ").chars().take(MOST_QUOTED_CHARACTERS).collect()
}

fn http_client(uses_tls: bool) -> Result<Client, Box<dyn Error>> {
    let file = |variable| env::var_os(variable).map(fs::read).transpose();
    let mut builder = Client::builder()
        .no_proxy()
        // A redirect could lead the password elsewhere, or out of TLS.
        .redirect(Policy::none())
        .connect_timeout(CONNECT_WITHIN)
        // For each wait by itself, in a request with no timeout of its own.
        .timeout(ANSWER_WITHIN)
        .dns_resolver(Arc::new(MemberResolver::default()));
    match file("ETCDCTL_CACERT")? {
        Some(pem) => builder = builder.tls_certs_only(Certificate::from_pem_bundle(&pem)?),
        // A machine with no root certificates can still speak plain HTTP.
        None if !uses_tls => builder = builder.tls_certs_only([]),
        None => {}
    }
    match (file("ETCDCTL_CERT")?, file("ETCDCTL_KEY")?) {
        (Some(certificate), Some(key)) => {
            builder = builder.identity(Identity::from_pem(&[certificate, key].join(&b'\n'))?);
        }
        (None, None) => {}
        _ => return Err("a client certificate needs both its file and its key".into()),
    }
    Ok(builder.build()?)
}

fn root_cause(error: &dyn Error) -> String {
    error.source().map_or_else(|| error.to_string(), root_cause)
}

/// Encodes a key or a value.
pub fn to_base64(bytes: impl AsRef<[u8]>) -> String {
    STANDARD.encode(bytes)
}

/// Decodes a key or a value. The gateway leaves out one that is empty.
pub fn from_base64(field: &Value) -> Vec<u8> {
    field.as_str().and_then(|text| STANDARD.decode(text).ok()).unwrap_or_default()
}

/// Decodes a 64-bit number. The gateway sends those as strings, and leaves out zero.
pub fn parse_u64(field: &Value) -> u64 {
    field.as_str().and_then(|text| text.parse().ok()).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use std::{
        io::{BufRead, BufReader, Write},
        net::TcpListener,
        thread,
    };

    use super::*;

    #[test]
    fn a_refusal_is_given_in_the_servers_words() {
        for (status, body, expected) in [
            (400, "CommonName of client sending a request will be ignored\n", "no common name"),
            (400, r#"{"message": "CommonName of client"}"#, "no common name"),
            (400, "Client sent an HTTP request to an HTTPS server.\n", "to an HTTPS server"),
            (403, r#"{"error": "permission denied"}"#, "permission denied"),
            (200, r#"{"error": {"message": "no leader"}}"#, "no leader"),
            (503, "<html>\n  no healthy upstream</html>", "<html> no healthy upstream"),
            (502, "", "502 Bad Gateway"),
        ] {
            let line = parse_answer(StatusCode::from_u16(status).unwrap(), body.as_bytes()).unwrap_err();
            assert!(line.contains(expected) && !line.contains("3.4") && !line.contains('\n'), "{line}");
        }
        for status in [StatusCode::NOT_FOUND, StatusCode::OK] {
            let line = parse_answer(status, &[b'x'; 5000]).unwrap_err();
            assert!(line.contains("etcd 3.4 or later") && line.len() < 400, "{line}");
        }
    }

    /// Returns its first line.
    fn take_a_request(reader: &mut impl BufRead) -> String {
        let head: Vec<_> =
            (&mut *reader).lines().map(Result::unwrap).take_while(|it| !it.is_empty()).collect();
        let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")).unwrap();
        reader.read_exact(&mut vec![0; length.parse().unwrap()]).unwrap();
        head[0].clone()
    }

    /// Serves five requests. Each token is good for one of them, and a lapsed one gets no answer.
    fn serve_tokens_that_lapse(listener: &TcpListener) {
        let mut is_valid = false;
        for stream in listener.incoming().take(5) {
            let mut reader = BufReader::new(stream.unwrap());
            let is_login = take_a_request(&mut reader).contains("authenticate");
            if std::mem::replace(&mut is_valid, is_login) || is_login {
                let answer = b"HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{\"token\": \"t\"}";
                reader.get_mut().write_all(answer).unwrap();
            }
        }
    }

    #[test]
    fn a_token_that_gets_no_answer_is_replaced() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let members = vec![format!("http://{}", listener.local_addr().unwrap())];
        thread::spawn(move || serve_tokens_that_lapse(&listener));
        let gateway = Gateway { login: Some(json!({})), ..Gateway::new(members).unwrap() };
        let succeeds = || gateway.call("kv/range", &json!({}), Duration::from_secs(30)).is_ok();
        assert_eq!([succeeds(), succeeds(), succeeds()], [true, false, true]);
    }

    /// Answers one request. It stays silent for `pause`, and then sends a space every tenth of a second for `trickle`.
    fn slow_member(pause: Duration, trickle: Duration) -> Gateway {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let members = vec![format!("http://{}", listener.local_addr().unwrap())];
        thread::spawn(move || {
            let mut reader = BufReader::new(listener.accept().unwrap().0);
            take_a_request(&mut reader);
            thread::sleep(pause);
            reader.get_mut().write_all(b"HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{}").unwrap();
            for _ in 0..trickle.as_millis() / 100 {
                thread::sleep(Duration::from_millis(100));
                reader.get_mut().write_all(b" ").unwrap();
            }
        });
        Gateway { login: None, ..Gateway::new(members).unwrap() }
    }

    #[test]
    fn a_large_call_may_outlast_the_timeout_of_a_small_one() {
        let (long, request) = (ANSWER_WITHIN * 5 / 4, json!({ "value": "x".repeat(2 << 20) }));
        assert_eq!(slow_member(long, Duration::ZERO).call("kv/txn", &request, ANSWER_WITHIN), Ok(json!({})));
        // A machine that is busy may keep the member silent for too long, so there are several tries.
        assert!((0..10).any(|_| slow_member(Duration::ZERO, long).read_many(&json!({})).is_ok()));
    }
}
