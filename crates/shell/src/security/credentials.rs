//! A job's credentials: an authority of its own, and the one certificate that it signed for each role.
//!
//! A certificate names its role and no host, so nodes can move between machines. Each role has a folder,
//! its *part*, that is complete by itself, so a machine can be given only the parts that it needs.

use std::{
    error::Error,
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::{OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};
use reshuffle_folder::{create_folder, read_input, refuse_planted};
use reshuffle_master::Sealer;
use reshuffle_wire::access::Role;
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    client::{Resumption, verify_server_name},
    crypto::{CryptoProvider, aws_lc_rs},
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject},
    server::{ParsedCertificate, WebPkiClientVerifier},
    version::TLS13,
};

const AUTHORITY: &str = "ca.pem";
const CERTIFICATE: &str = "node.pem";
const KEY: &str = "node.key";
/// A second name in every certificate, so that one setting lets a scraper read the metrics of any node.
const ANY_NODE_NAME: &str = "node.reshuffle.invalid";

/// The credentials of one role.
#[derive(Clone)]
pub struct Credentials {
    role: Role,
    part: PathBuf,
    pub(super) sealer: Sealer,
    pub(super) voucher_secret: [u8; 32],
    pub(super) client: Arc<ClientConfig>,
    pub(super) server: Arc<ServerConfig>,
}

/// The file names and contents of one part.
type PartFiles = [(&'static str, String); 3];

impl Credentials {
    /// Makes a part for every role in `dir`. Overwrites nothing, since a running job may depend on it.
    pub fn create(dir: &Path) -> Result<(), String> {
        let shown = dir.display();
        let unwritable = |error| format!("cannot write in {shown}: {error}; give a folder you can write to");
        refuse_planted(dir).map_err(unwritable)?;
        let mut names = Role::ALL.map(Role::name).into_iter().chain([CERTIFICATE]);
        if let Some(name) = names.find(|name| dir.join(name).exists()) {
            return Err(format!("{shown} already holds {name}; use those credentials, or give a new folder"));
        }
        for (role, files) in issue().map_err(|error| format!("cannot make a certificate: {error}"))? {
            write_part(&dir.join(role.name()), &files).map_err(unwritable)?;
        }
        Ok(())
    }

    /// Loads the first of `roles` that `dir` has. It may be a folder of parts, or itself a part.
    ///
    /// The error never quotes a file, which might be the key.
    pub fn load(dir: &Path, roles: &[Role]) -> Result<Self, String> {
        let has_part = |role: &&Role| dir.join(role.name()).is_dir();
        let (shown, wanted) = (dir.display(), roles[0]);
        let part = match roles.iter().find(has_part) {
            Some(role) => dir.join(role.name()),
            None if Role::ALL.iter().any(|role| has_part(&role)) => {
                return Err(format!(
                    "{shown} has no part for the {wanted}; copy the folder `{wanted}` of the job's credentials into it"
                ));
            }
            None => dir.to_owned(),
        };
        let credentials = Self::load_part(&part)?;
        if !roles.contains(&credentials.role) {
            return Err(format!(
                "{} holds the {}'s credentials, and this needs the {wanted}'s; give the folder `{wanted}` of the job's credentials",
                part.display(),
                credentials.role
            ));
        }
        Ok(credentials)
    }

    pub fn role(&self) -> Role {
        self.role
    }

    /// The folder that holds these and no other role's.
    pub fn part(&self) -> &Path {
        &self.part
    }

    fn load_part(part: &Path) -> Result<Self, String> {
        let unusable = |cause: String| {
            let shown = part.display();
            format!(
                "cannot use the credentials in {shown}: {cause}; give a folder made by `reshuffle credentials`"
            )
        };
        let key = part.join(KEY);
        if fs::metadata(&key).is_ok_and(|key| key.permissions().mode() & 0o007 != 0) {
            return Err(format!(
                "{} is open to every user of this machine; `chmod 600` it, or mount its Secret with `defaultMode: 0440`",
                key.display()
            ));
        }
        let authority = read(part, AUTHORITY).map_err(unusable)?;
        let certificate = read(part, CERTIFICATE).map_err(unusable)?;
        let key: PrivateKeyDer = read(part, KEY).map_err(unusable)?;
        let sealer = Sealer::new(key.secret_der());
        let voucher_secret = blake3::derive_key("reshuffle: a sender's vouchers", key.secret_der());
        let role = role_in(&certificate)
            .ok_or_else(|| unusable("they name no role, as those of earlier versions did not".into()))?;
        let (client, server) = configure(authority, certificate, key)
            .map_err(|error| unusable(format!("its files do not belong together ({error})")))?;
        Ok(Self {
            role,
            part: part.to_owned(),
            sealer,
            voucher_secret,
            client: client.into(),
            server: server.into(),
        })
    }
}

/// The name that only this role's certificate has. Dialling it is what makes TLS check the peer's role.
pub(super) fn server_name(role: Role) -> ServerName<'static> {
    format!("{role}.reshuffle.invalid").try_into().expect("it is a valid name")
}

/// The role that a certificate names. This does not check who signed it.
pub(super) fn role_in(certificate: &CertificateDer) -> Option<Role> {
    let certificate = ParsedCertificate::try_from(certificate).ok()?;
    Role::ALL.into_iter().find(|&role| verify_server_name(&certificate, &server_name(role)).is_ok())
}

fn configure(
    authority: CertificateDer<'static>,
    certificate: CertificateDer<'static>,
    key: PrivateKeyDer<'static>,
) -> Result<(ClientConfig, ServerConfig), Box<dyn Error>> {
    // Only the fastest cipher is offered, because a relay encrypts each frame once for every receiver.
    let cipher_suites = vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256];
    let provider = Arc::new(CryptoProvider { cipher_suites, ..aws_lc_rs::default_provider() });
    let mut roots = RootCertStore::empty();
    roots.add(authority)?;
    let verifier =
        WebPkiClientVerifier::builder_with_provider(roots.clone().into(), provider.clone()).build()?;
    verifier.verify_client_cert(&certificate, &[], UnixTime::now())?;

    // Sessions are never resumed: links last for the whole job, so it would save nothing.
    let mut server = ServerConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&TLS13])?
        .with_client_cert_verifier(verifier)
        .with_single_cert(vec![certificate.clone()], key.clone_key())?;
    server.send_tls13_tickets = 0;
    let mut client = ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&TLS13])?
        .with_root_certificates(roots)
        .with_client_auth_cert(vec![certificate], key)?;
    client.resumption = Resumption::disabled();
    (client.enable_secret_extraction, server.enable_secret_extraction) = (true, true);
    Ok((client, server))
}

fn read<T: PemObject>(part: &Path, name: &str) -> Result<T, String> {
    let path = part.join(name);
    let pem = read_input(&path).map_err(|error| format!("{name}: {error}"))?;
    T::from_pem_slice(&pem).map_err(|_| format!("{name} is damaged"))
}

fn write_part(part: &Path, files: &PartFiles) -> io::Result<()> {
    create_folder(part, 0o700)?;
    for (name, pem) in files {
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(part.join(name))?;
        file.write_all(pem.as_bytes())?;
        file.sync_all()?;
    }
    Ok(())
}

/// Makes an authority and signs a certificate for each role. The authority's key is then dropped, so nobody
/// can make another. Nothing expires, since that would stop a job in mid-run.
fn issue() -> Result<Vec<(Role, PartFiles)>, rcgen::Error> {
    let mut authority = CertificateParams::default();
    authority.distinguished_name.push(DnType::CommonName, "reshuffle job");
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let authority = CertifiedIssuer::self_signed(authority, new_key()?)?;

    let mut parts = Vec::new();
    for role in Role::ALL {
        let mut holder = CertificateParams::new([server_name(role).to_str().into(), ANY_NODE_NAME.into()])?;
        holder.distinguished_name.push(DnType::CommonName, format!("reshuffle {role}"));
        holder.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        holder.use_authority_key_identifier_extension = true;
        let key = new_key()?;
        let certificate = holder.signed_by(&key, &authority)?.pem();
        parts.push((
            role,
            [(AUTHORITY, authority.pem()), (CERTIFICATE, certificate), (KEY, key.serialize_pem())],
        ));
    }
    Ok(parts)
}

/// P-256 is as strong as the cipher. The library's default, P-384, makes each handshake several times as costly, and under
/// `peers` a worker shakes hands with every other in each epoch.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)
}
