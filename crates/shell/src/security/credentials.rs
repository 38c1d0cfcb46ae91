//! A job's credentials: an authority of its own, and the one certificate that it ever signed. All nodes
//! share that certificate, so they need no host names and can move between machines.

use std::{
    error::Error,
    fs::{self, DirBuilder, File},
    io::Write,
    os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt},
    path::Path,
    sync::Arc,
};

use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa, KeyPair,
    KeyUsagePurpose,
};
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    client::Resumption,
    crypto::{CryptoProvider, aws_lc_rs},
    pki_types::{CertificateDer, PrivateKeyDer, UnixTime, pem::PemObject},
    server::WebPkiClientVerifier,
    version::TLS13,
};

const AUTHORITY: &str = "ca.pem";
const CERTIFICATE: &str = "node.pem";
const KEY: &str = "node.key";
/// Every node goes by this name; only the authority tells one job from another.
pub const NODE_NAME: &str = "node.reshuffle.invalid";

#[derive(Clone)]
pub struct Credentials {
    pub(super) client: Arc<ClientConfig>,
    pub(super) server: Arc<ServerConfig>,
}

impl Credentials {
    /// Overwrites nothing, since a running job may depend on what is there.
    pub fn create(dir: &Path) -> Result<(), String> {
        let shown = dir.display();
        if let Some(name) = [AUTHORITY, CERTIFICATE, KEY].into_iter().find(|name| dir.join(name).exists()) {
            return Err(format!("{shown} already holds {name}; use those credentials, or give a new folder"));
        }
        let files = issue().map_err(|error| format!("cannot make a certificate: {error}"))?;
        let write = |(name, pem): &(&str, String)| {
            let mut file = File::options().write(true).create_new(true).mode(0o600).open(dir.join(name))?;
            file.write_all(pem.as_bytes()).and_then(|()| file.sync_all())
        };
        let written = DirBuilder::new().recursive(true).mode(0o700).create(dir);
        written
            .and_then(|()| files.iter().try_for_each(write))
            .map_err(|error| format!("cannot write in {shown}: {error}; give a folder you can write to"))
    }

    /// The error never quotes a file, which might be the key.
    pub fn load(dir: &Path) -> Result<Self, String> {
        let unusable = |cause: String| {
            let shown = dir.display();
            format!(
                "cannot use the credentials in {shown}: {cause}; give a folder made by `reshuffle credentials`"
            )
        };
        let key = dir.join(KEY);
        if fs::metadata(&key).is_ok_and(|key| key.permissions().mode() & 0o007 != 0) {
            return Err(format!("{} is open to every user of this machine; `chmod 600` it", key.display()));
        }
        let (authority, certificate) =
            (read(dir, AUTHORITY).map_err(unusable)?, read(dir, CERTIFICATE).map_err(unusable)?);
        Self::configure(authority, certificate, read(dir, KEY).map_err(unusable)?)
            .map_err(|error| unusable(format!("its files do not belong together ({error})")))
    }

    fn configure(
        authority: CertificateDer<'static>,
        certificate: CertificateDer<'static>,
        key: PrivateKeyDer<'static>,
    ) -> Result<Self, Box<dyn Error>> {
        // Every link is encrypted apart, so a relay pays for the cipher six times over. This is the fastest.
        let cipher_suites = vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256];
        let provider = Arc::new(CryptoProvider { cipher_suites, ..aws_lc_rs::default_provider() });
        let mut roots = RootCertStore::empty();
        roots.add(authority)?;
        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots.clone().into(), provider.clone()).build()?;
        verifier.verify_client_cert(&certificate, &[], UnixTime::now())?;

        // Links last for the whole job, so resuming sessions would save nothing.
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
        Ok(Self { client: client.into(), server: server.into() })
    }
}

fn read<T: PemObject>(dir: &Path, name: &str) -> Result<T, String> {
    let pem = fs::read(dir.join(name)).map_err(|error| format!("{name}: {error}"))?;
    T::from_pem_slice(&pem).map_err(|_| format!("{name} is damaged"))
}

/// The authority's key is never written down. Nothing expires, which would stop a job in mid-run.
fn issue() -> Result<[(&'static str, String); 3], rcgen::Error> {
    let mut authority = CertificateParams::default();
    authority.distinguished_name.push(DnType::CommonName, "reshuffle job");
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate()?)?;

    let (mut node, key) = (CertificateParams::new([NODE_NAME.to_owned()])?, KeyPair::generate()?);
    node.distinguished_name.push(DnType::CommonName, "reshuffle node");
    node.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    node.use_authority_key_identifier_extension = true;
    let certificate = node.signed_by(&key, &authority)?;
    Ok([(AUTHORITY, authority.pem()), (CERTIFICATE, certificate.pem()), (KEY, key.serialize_pem())])
}
