//! A company's certificate on the API.

use crate::harness::{Fleet, eventually};
use std::net::TcpStream;
use std::sync::Arc;

const HOST: &str = "grid.example.org";

/// Returns the certificate, which is its own authority.
fn issue(fleet: &Fleet) -> String {
    let issued = rcgen::generate_simple_self_signed([HOST.to_owned()]).unwrap();
    fleet.desk.write("company.key", issued.signing_key.serialize_pem());
    fleet.desk.write("company.pem", issued.cert.pem());
    issued.cert.pem()
}

fn is_trusted(fleet: &Fleet, authority: &str) -> bool {
    let tls = rustls::ClientConfig::builder_with_provider(api::cryptography());
    let tls = tls.with_safe_default_protocol_versions().unwrap();
    let tls = tls.with_root_certificates(api::roots(authority).unwrap()).with_no_client_auth();
    let mut browser = rustls::ClientConnection::new(Arc::new(tls), HOST.try_into().unwrap()).unwrap();
    browser.complete_io(&mut TcpStream::connect(fleet.api(0)).unwrap()).is_ok()
}

#[test]
fn browsers_get_the_companys_certificate_as_it_is_renewed_and_clients_the_fleets() {
    let mut fleet = Fleet::stopped("a");
    let first = issue(&fleet);
    let peer = format!("{} --tls-cert company.pem", fleet.peer_command(0));
    fleet.desk.run(&format!("{peer} --tls-key authority.pem --fleet fleet.toml")).complains(2, "private key");
    fleet.spawn(0, &format!("{peer} --tls-key company.key"));
    assert!(is_trusted(&fleet, &first));
    fleet.ask("status").exits(0);

    fleet.desk.write("company.key", "half written");
    eventually("it warns", || fleet.desk.read("log-0").contains("keeping the API's last certificate"));
    assert!(is_trusted(&fleet, &first));
    let second = issue(&fleet);
    eventually("it is renewed", || is_trusted(&fleet, &second));
    assert!(!is_trusted(&fleet, &first));
}
