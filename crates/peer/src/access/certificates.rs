//! X.509: an authority that can vouch for few names, and the certificates of its machines.

use anyhow::{Result, bail};
use api::{Serial, Subject};
use rcgen::{
    BasicConstraints, CertificateParams, CidrSubnet, DnType, ExtendedKeyUsagePurpose, GeneralSubtree, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, NameConstraints,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, DnsName};
use std::net::IpAddr;
use std::str::FromStr;
use x509_parser::prelude::{FromDer, GeneralName, X509Certificate};

/// Every machine's certificate holds these.
const OWN_NAMES: [&str; 4] = [api::SERVER_NAME, "localhost", "127.0.0.1", "::1"];

/// Something that an authority may vouch for.
#[derive(Clone, Debug)]
pub enum Name {
    /// And every name below it.
    Domain(String),
    Address(IpAddr),
    Subnet(IpAddr, u8),
}

impl FromStr for Name {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let subnet = text.split_once('/').and_then(|(ip, bits)| ip.parse().ok().zip(bits.parse().ok()));
        Ok(match (text.parse(), subnet) {
            (Ok(ip), _) => Self::Address(ip),
            (_, Some((ip, bits))) if (1..=bits_of(ip)).contains(&bits) => Self::Subnet(ip, bits),
            _ if DnsName::try_from(text).is_ok() => Self::Domain(text.trim_end_matches('.').to_lowercase()),
            _ => bail!("expected a host's name, an address, or a subnet such as 10.1.0.0/16"),
        })
    }
}

fn bits_of(ip: IpAddr) -> u8 {
    if ip.is_ipv4() { 32 } else { 128 }
}

impl Name {
    fn subtree(&self) -> GeneralSubtree {
        let subnet = |ip, bits| GeneralSubtree::IpAddress(CidrSubnet::from_addr_prefix(ip, bits));
        match *self {
            Self::Domain(ref domain) => GeneralSubtree::DnsName(domain.clone()),
            Self::Address(ip) => subnet(ip, bits_of(ip)),
            Self::Subnet(ip, bits) => subnet(ip, bits),
        }
    }

    /// As much of it as one certificate can list.
    pub(super) fn hosts(&self) -> Vec<String> {
        match self {
            Self::Domain(domain) if domain.contains('.') => vec![domain.clone(), format!("*.{domain}")],
            Self::Domain(host) => vec![host.clone()],
            Self::Address(ip) => vec![ip.to_string()],
            Self::Subnet(..) => Vec::new(),
        }
    }
}

/// The name that peers know each other by. It depends on the first sites, since peers that number them differently would
/// disagree on what "stored at two sites" means.
pub fn peer_name(sites: &[String]) -> String {
    format!("s{}.peer.{}", &blake3::hash(sites.join(",").as_bytes()).to_hex()[..16], api::SERVER_NAME)
}

/// A certificate and its key, in PEM.
pub struct Pem {
    pub certificate: String,
    pub key: String,
}

pub fn new_authority(fleet: &str, names: &[Name]) -> Result<Pem> {
    let own = OWN_NAMES.iter().map(|name| name.parse()).collect::<Result<Vec<Name>>>()?;
    let permitted_subtrees = own.iter().chain(names).map(Name::subtree).collect();
    let (mut parameters, key) = (authority(fleet), new_key()?);
    parameters.name_constraints = Some(NameConstraints { permitted_subtrees, excluded_subtrees: Vec::new() });
    Ok(Pem { certificate: parameters.self_signed(&key)?.pem(), key: key.serialize_pem() })
}

pub fn new_machine(
    fleet: &str,
    authority_key: &str,
    name: &str,
    site: Option<&str>,
    number: Serial,
    mut hosts: Vec<String>,
) -> Result<Pem> {
    hosts.extend(OWN_NAMES.map(str::to_owned));
    let (mut parameters, key) = (CertificateParams::new(hosts)?, new_key()?);
    parameters.distinguished_name.push(DnType::CommonName, format!("{}{name}", Subject::PREFIX));
    parameters.serial_number = Some(number.0.into());
    site.into_iter().for_each(|site| parameters.distinguished_name.push(DnType::LocalityName, site));
    parameters.use_authority_key_identifier_extension = true;
    parameters.extended_key_usages = uses();
    let issuer = Issuer::new(authority(fleet), KeyPair::from_pem(authority_key)?);
    Ok(Pem { certificate: parameters.signed_by(&key, &issuer)?.pem(), key: key.serialize_pem() })
}

/// The `names` that this authority was made with.
pub fn names_of(authority: &str) -> Option<Vec<Name>> {
    let der = CertificateDer::from_pem_slice(authority.as_bytes()).ok()?;
    let (_, certificate) = X509Certificate::from_der(&der).ok()?;
    let subtrees = certificate.name_constraints().ok()??.value.permitted_subtrees.as_ref()?;
    let name = |base: &GeneralName| match *base {
        GeneralName::DNSName(domain) => Some(Name::Domain(domain.into())),
        GeneralName::IPAddress(bytes) => {
            let (ip, mask) = bytes.split_at(bytes.len() / 2);
            let ip = <[u8; 4]>::try_from(ip)
                .map(IpAddr::from)
                .or(<[u8; 16]>::try_from(ip).map(IpAddr::from))
                .ok()?;
            let bits = mask.iter().map(|byte| byte.count_ones() as u8).sum();
            Some(if bits == bits_of(ip) { Name::Address(ip) } else { Name::Subnet(ip, bits) })
        }
        _ => None,
    };
    subtrees.iter().skip(OWN_NAMES.len()).map(|subtree| name(&subtree.base)).collect()
}

/// An idle fleet makes thousands of handshakes when a job arrives. The default, P-384, made that take seconds, and
/// browsers refuse Ed25519.
fn new_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?)
}

fn authority(fleet: &str) -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, format!("Gridwise fleet {fleet}"));
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    // So that whoever imports it does not trust it for mail or code.
    parameters.extended_key_usages = uses();
    parameters
}

fn uses() -> Vec<ExtendedKeyUsagePurpose> {
    vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth]
}
