//! The cluster's certificate authority, whose key derives from the cluster secret.
//!
//! Every node holds the secret, so each issues its own certificate and no key file is distributed.

use p256::pkcs8::EncodePrivateKey;
use rcgen::{
    BasicConstraints, Certificate, CertificateParams, DistinguishedName, DnType,
    ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose,
};
use rustls::RootCertStore;

use crate::NetError;

/// Keys are ECDSA P-256, because SCRAM channel binding does not work with Ed25519 certificates.
pub struct CertificateAuthority {
    certificate: Certificate,
    issuer: Issuer<'static, KeyPair>,
}

/// A certificate with its private key.
pub struct Identity {
    pub certificate: Certificate,
    pub key: KeyPair,
}

impl CertificateAuthority {
    pub fn derive(secret: &str) -> Result<CertificateAuthority, NetError> {
        let key = derive_key(secret)?;
        let mut parameters = build_parameters("Lakeshared cluster authority", Vec::new())?;
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        Ok(CertificateAuthority {
            certificate: parameters.self_signed(&key)?,
            issuer: Issuer::new(parameters, key),
        })
    }

    /// Returns the authority's certificate. Those of all calls are interchangeable.
    pub fn encode_pem(&self) -> String {
        self.certificate.pem()
    }

    pub fn build_root_store(&self) -> Result<RootCertStore, NetError> {
        let mut roots = RootCertStore::empty();
        roots.add(self.certificate.der().clone())?;
        Ok(roots)
    }

    /// Generates a key, and certifies it for `host`, which is a DNS name or an IP address.
    pub fn issue_identity(&self, host: &str) -> Result<Identity, NetError> {
        let key = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
        let mut parameters = build_parameters("Lakeshared node", vec![host.to_owned()])?;
        parameters.use_authority_key_identifier_extension = true;
        parameters.extended_key_usages = vec![
            ExtendedKeyUsagePurpose::ServerAuth,
            ExtendedKeyUsagePurpose::ClientAuth,
        ];
        let certificate = parameters.signed_by(&key, &self.issuer)?;
        Ok(Identity { certificate, key })
    }
}

fn build_parameters(common_name: &str, hosts: Vec<String>) -> Result<CertificateParams, NetError> {
    let mut parameters = CertificateParams::new(hosts)?;
    parameters.distinguished_name = DistinguishedName::new();
    (parameters.distinguished_name).push(DnType::CommonName, common_name);
    Ok(parameters)
}

fn derive_key(secret: &str) -> Result<KeyPair, NetError> {
    let mut scalar = blake3::derive_key("lakeshared certificate authority 1", secret.as_bytes());
    // Clearing the highest bit keeps the scalar below the order of the curve.
    scalar[0] &= 0x7f;
    let key = p256::SecretKey::from_slice(&scalar).expect("the scalar is in range");
    let document = key.to_pkcs8_der().expect("a valid key is encodable");
    Ok(KeyPair::try_from(document.as_bytes())?)
}
