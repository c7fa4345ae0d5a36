//! What clients see after `caldera init` has rebuilt the bundles.

use std::fs;
use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream};

use caldera_cluster::CertificateUse;
use reqwest::Certificate;
use reqwest::blocking::Client;
use rustix::process::Signal;

use crate::site::*;

const AUTHORITY_PATH: &str = "site/authority/api-ca.crt";

fn install_tls_site() -> Site {
    let site = Site::install(1, "mesh", "");
    let path = site.get_path("site/cluster.toml");
    fs::write(&path, fs::read_to_string(&path).unwrap() + "\n[api]\ntls = true\n").unwrap();
    get_text(site.run_command("init --output site"), true);
    site
}

fn restart_node(site: &mut Site) {
    if site.processes[0].is_some() {
        site.stop_node(0, Signal::KILL);
    }
    site.start_node(0);
    wait_until(TIMEOUT, "the node serves", || site.run_on_machine(0, "status").status.success());
}

fn is_trusted(site: &Site, authority_pem: &[u8], host_name: &str) -> bool {
    let address = site.load_config(0).nodes[0].api;
    let builder = Client::builder().no_proxy().tls_certs_only([Certificate::from_pem(authority_pem).unwrap()]);
    let client = builder.resolve(host_name, address).build().unwrap();
    client.get(format!("https://{host_name}:{}/health", address.port())).send().is_ok()
}

#[test]
fn added_api_names_break_no_existing_client() {
    let mut site = install_tls_site();
    let ip = site.load_config(0).nodes[0].api.ip().to_string();
    let mut authorities = Vec::new();
    let first_options = " --api-name a.b.example --api-name c.example";
    for options in
        [" --rotate --api-name a.b.example", first_options, &format!("{first_options} --api-name *.b.example"), ""]
    {
        get_text(site.run_command(&format!("init --output site{options}")), true);
        authorities.push(fs::read(site.get_path(AUTHORITY_PATH)).unwrap());
    }
    // As after a restore from the keys and a node's copies of the certificates.
    let paths = fs::read_dir(site.get_path("site/authority")).unwrap().map(|entry| entry.unwrap().path());
    for path in paths.filter(|path| path.extension().is_none_or(|extension| extension != "key" && extension != "crt")) {
        fs::remove_file(path).unwrap();
    }
    get_text(site.run_command("init --output site"), true);
    restart_node(&mut site);
    for (authority, expected_count) in authorities.iter().zip([3, 4, 5, 5]) {
        let names = [ip.as_str(), "ws0", "a.b.example", "c.example", "llm.b.example"];
        let trusted_names: Vec<_> = names.into_iter().filter(|name| is_trusted(&site, authority, name)).collect();
        assert_eq!(trusted_names, names[..expected_count]);
    }
}

/// Installs an authority that permits only ws0 and its address, as those of 0.8.0 do, and returns its certificate.
fn install_authority_with_address_constraints(site: &Site) -> Vec<u8> {
    use rcgen::GeneralSubtree::{DnsName, IpAddress};
    let (key, mut parameters) = (rcgen::KeyPair::generate().unwrap(), rcgen::CertificateParams::default());
    parameters.distinguished_name.push(rcgen::DnType::CommonName, "Caldera api authority 00000000");
    parameters.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
    let subnet = rcgen::CidrSubnet::from_addr_prefix(site.load_config(0).nodes[0].api.ip(), 32);
    let permitted_subtrees = vec![DnsName("ws0".into()), IpAddress(subnet)];
    parameters.name_constraints = Some(rcgen::NameConstraints { permitted_subtrees, excluded_subtrees: Vec::new() });
    let authority_pem = parameters.self_signed(&key).unwrap().pem();
    fs::write(site.get_path(AUTHORITY_PATH), &authority_pem).unwrap();
    fs::write(site.get_path("site/authority/api-ca.key"), key.serialize_pem()).unwrap();
    authority_pem.into_bytes()
}

#[test]
fn clients_with_the_address_constraints_of_version_0_8_0_keep_working() {
    let mut site = install_tls_site();
    let (old_authority, path) = (install_authority_with_address_constraints(&site), site.get_path("site/cluster.toml"));
    get_text(site.run_command("init --output site"), true);
    let new_authority = fs::read(site.get_path(AUTHORITY_PATH)).unwrap();
    let text = get_text(site.run_command("init --output site --api-name 192.0.2.9"), false);
    assert!(text.contains("192.0.2.9") && text.contains("api-ca.*"), "{text}");
    let old_ip = site.load_config(0).nodes[0].api.ip().to_string();
    let new_ip = format!("{old_ip}0");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace(&old_ip, &new_ip)).unwrap();
    for command in ["init --output site", "init --output site --rotate"] {
        get_text(site.run_command(command), true);
        restart_node(&mut site);
        let list_results = |authority: &[u8]| ["ws0", &new_ip].map(|name| is_trusted(&site, authority, name));
        assert_eq!([list_results(&old_authority), list_results(&new_authority)], [[true, false], [true; 2]]);
    }
}

/// Unlike `--rotate`, this changes the authority's subject, and no name counts as added.
fn create_new_api_authority(site: &Site, init_command: &str) {
    for extension in ["crt", "key"] {
        fs::remove_file(site.get_path(AUTHORITY_PATH).with_extension(extension)).unwrap();
    }
    get_text(site.run_command(init_command), true);
}

#[test]
fn added_wildcard_does_not_displace_the_certificate_of_an_original_name() {
    let mut site = install_tls_site();
    create_new_api_authority(&site, "init --output site --api-name a.b.example");
    let authority = fs::read(site.get_path(AUTHORITY_PATH)).unwrap();
    get_text(site.run_command("init --output site --api-name a.b.example --api-name *.b.example"), true);
    restart_node(&mut site);
    assert!(is_trusted(&site, &authority, "a.b.example"));
}

#[test]
fn api_name_that_was_the_name_of_an_added_machine_breaks_no_existing_client() {
    let mut site = install_tls_site();
    let (authority, path) = (fs::read(site.get_path(AUTHORITY_PATH)).unwrap(), site.get_path("site/cluster.toml"));
    let config = fs::read_to_string(&path).unwrap();
    for (config, options) in [(config.replace("\"ws0\"", "\"ws4\""), " --api-name ws0"), (config, " --api-name ws4")] {
        fs::write(&path, config).unwrap();
        get_text(site.run_command(&format!("init --output site{options}")), true);
    }
    restart_node(&mut site);
    assert!(is_trusted(&site, &authority, "ws0"));
    assert!(is_trusted(&site, &fs::read(site.get_path(AUTHORITY_PATH)).unwrap(), "ws4"));
}

#[test]
fn rotation_invalidates_the_api_certificate_of_a_lost_machine() {
    let mut site = install_tls_site();
    restart_node(&mut site);
    let paths =
        ["crt", "key"].map(|extension| site.get_path(&format!("site/bundles/ws0/certificates/ws0.api.{extension}")));
    let old_files = paths.map(|path| (fs::read(&path).unwrap(), path));
    get_text(site.run_command("init --output site --rotate"), true);
    let authority = fs::read(site.get_path(AUTHORITY_PATH)).unwrap();
    // An interrupted copy of the bundle has replaced only api-ca.crt.
    old_files.into_iter().for_each(|(content, path)| fs::write(path, content).unwrap());
    restart_node(&mut site);
    assert!(!is_trusted(&site, &authority, "ws0"));
    get_text(site.run_command("init --output site"), true);
    restart_node(&mut site);
    assert!(is_trusted(&site, &authority, "ws0"));
}

#[test]
fn rotations_break_no_existing_client() {
    let (mut site, mut authorities) = (install_tls_site(), Vec::new());
    for options in ["--api-name a.example", "--rotate", "--rotate", "--api-name a.example"] {
        authorities.push(fs::read(site.get_path(AUTHORITY_PATH)).unwrap());
        get_text(site.run_command(&format!("init --output site {options}")), true);
    }
    restart_node(&mut site);
    for (index, authority) in authorities.iter().enumerate() {
        assert_eq!(["ws0", "a.example"].map(|name| is_trusted(&site, authority, name)), [true, index > 0], "{index}");
    }
}

#[test]
fn own_api_certificate_outlasts_a_rebuilt_bundle() {
    let mut site = install_tls_site();
    let own = rcgen::generate_simple_self_signed(["ws0".to_owned()]).unwrap();
    let own_authority = own.cert.pem().into_bytes();
    fs::write(site.get_path("site/bundles/ws0/certificates/ws0.api.crt"), &own_authority).unwrap();
    fs::write(site.get_path("site/bundles/ws0/certificates/ws0.api.key"), own.signing_key.serialize_pem()).unwrap();
    for _ in 0..2 {
        restart_node(&mut site);
        assert!(is_trusted(&site, &own_authority, "ws0"));
        get_text(site.run_command("init --output site --rotate"), true);
    }
    fs::remove_file(site.get_path("data/ws0/ws0.own-api.pem")).unwrap();
    restart_node(&mut site);
    assert!(is_trusted(&site, &fs::read(site.get_path(AUTHORITY_PATH)).unwrap(), "ws0"));
}

#[test]
fn interrupted_copy_of_a_new_bundle_does_not_pin_the_old_api_certificate() {
    let mut site = install_tls_site();
    let paths =
        ["crt", "key"].map(|extension| site.get_path(&format!("site/bundles/ws0/certificates/ws0.api.{extension}")));
    let read_files = || paths.each_ref().map(|path| fs::read(path).unwrap());
    let old_files = read_files();
    create_new_api_authority(&site, "init --output site");
    for files in [old_files, read_files()] {
        paths.iter().zip(files).for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
        restart_node(&mut site);
    }
    assert!(is_trusted(&site, &fs::read(site.get_path(AUTHORITY_PATH)).unwrap(), "ws0"));
}

#[test]
fn init_keeps_restored_authority_keys_and_names_the_missing_certificate() {
    let site = Site::install(1, "mesh", "");
    let get_path = |name: &str| site.get_path(&format!("site/authority/{name}"));
    let read_keys = || ["cluster-ca.key", "api-ca.key"].map(|name| fs::read(get_path(name)).unwrap());
    let keys = read_keys();
    for (name, other_name) in [("cluster-ca.crt", "api-ca.crt"), ("api-ca.crt", "cluster-ca.crt")] {
        fs::remove_file(get_path(name)).unwrap();
        assert!(get_text(site.run_command("init --output site"), false).contains(&format!("{name} is missing")));
        fs::copy(get_path(other_name), get_path(name)).unwrap();
        assert!(get_text(site.run_command("init --output site"), false).contains("is not the key of"));
        fs::copy(site.get_path(&format!("site/bundles/ws0/certificates/{name}")), get_path(name)).unwrap();
        get_text(site.run_command("init --output site"), true);
    }
    assert!(read_keys() == keys);
}

/// Go and GnuTLS count a self-issued certificate against the path length of 0 that earlier versions gave the authority.
/// They need the new file, which must sign the server's certificate directly, and must not have the old key.
#[test]
fn rotation_of_an_authority_of_version_0_5_0_gives_a_file_that_needs_no_intermediate_certificate() {
    let (mut site, key, mut parameters) =
        (install_tls_site(), rcgen::KeyPair::generate().unwrap(), rcgen::CertificateParams::default());
    parameters.distinguished_name.push(rcgen::DnType::CommonName, "Caldera api authority 00000000");
    parameters.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Constrained(0));
    fs::write(site.get_path(AUTHORITY_PATH), parameters.self_signed(&key).unwrap().pem()).unwrap();
    fs::write(site.get_path("site/authority/api-ca.key"), key.serialize_pem()).unwrap();
    let old_authority = fs::read(site.get_path(AUTHORITY_PATH)).unwrap();
    get_text(site.run_command("init --output site --rotate"), true);
    let path = site.get_path("site/bundles/ws0/certificates/ws0.api.crt");
    let chain = fs::read_to_string(&path).unwrap();
    fs::write(path, chain.split_inclusive("-----END CERTIFICATE-----\n").next().unwrap()).unwrap();
    restart_node(&mut site);
    assert!(is_trusted(&site, &fs::read(site.get_path(AUTHORITY_PATH)).unwrap(), "ws0"));
    assert!(!is_trusted(&site, &old_authority, "ws0"));
}

#[test]
fn changed_address_breaks_no_client() {
    let mut site = install_tls_site();
    create_new_api_authority(&site, "init --output site --api-name a.example");
    let (old_authority, path) = (fs::read(site.get_path(AUTHORITY_PATH)).unwrap(), site.get_path("site/cluster.toml"));
    let old_ip = site.load_config(0).nodes[0].api.ip().to_string();
    let new_ip = format!("{old_ip}0");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace(&old_ip, &new_ip)).unwrap();
    for command in ["init --output site", "init --output site --rotate"] {
        get_text(site.run_command(command), true);
        restart_node(&mut site);
        let list_results =
            |authority: &[u8]| ["ws0", "a.example", &new_ip].map(|name| is_trusted(&site, authority, name));
        assert_eq!(list_results(&old_authority), [true; 3]);
        assert_eq!(list_results(&fs::read(site.get_path(AUTHORITY_PATH)).unwrap()), [true; 3]);
    }
}

#[test]
fn authority_permits_no_subdomain_of_an_api_name() {
    let site = Site::install(1, "mesh", "");
    get_text(site.run_command("init --output site --api-name office.example"), true);
    let authority = caldera_cluster::Authority::load_or_create(CertificateUse::Api, &site.get_path("site/authority"));
    let authority_pem = fs::read(site.get_path(AUTHORITY_PATH)).unwrap();
    let (authority, mut site) = (authority.unwrap(), site);
    site.edit_config(0, |config| _ = config.api.insert("tls".into(), true.into()));
    for (name, is_trust_expected) in [("office.example", true), ("mail.office.example", false)] {
        authority.issue_certificate(&site.get_path("site/bundles/ws0/certificates"), "ws0", &[name.into()]).unwrap();
        restart_node(&mut site);
        assert_eq!(is_trusted(&site, &authority_pem, name), is_trust_expected, "{name}");
    }
}

/// Returns a site with `--api-name SHARED_IP` and the added ws1, that address, and a client with the first `api-ca.crt`.
fn add_machine_to_shared_address() -> (Site, IpAddr, Client) {
    let site = Site::install(1, "mesh", "");
    let first_ip = site.load_config(0).nodes[0].api.ip().to_string();
    let shared_ip = format!("{}.100", &first_ip[..first_ip.len() - 2]);
    fs::remove_dir_all(site.get_path("site/authority")).unwrap();
    crate::apply::edit_site_config(&site, |config| _ = config.api.insert("tls".into(), true.into()));
    crate::apply::run_init(&site, &format!("--api-name {shared_ip}"));
    let authority = Certificate::from_pem(&fs::read(site.get_path(AUTHORITY_PATH)).unwrap()).unwrap();
    crate::apply::add_machine(&site, 1);
    (site, shared_ip.parse().unwrap(), Client::builder().no_proxy().tls_certs_only([authority]).build().unwrap())
}

fn start_added_machine(site: &mut Site) -> SocketAddr {
    crate::apply::install_machine(site, 1);
    let address = site.load_config(1).nodes[1].api;
    wait_until(TIMEOUT, "ws1 listens", || TcpStream::connect(address).is_ok());
    address
}

#[test]
fn client_of_a_floating_ip_address_trusts_an_added_machine() {
    let (mut site, shared_ip, client) = add_machine_to_shared_address();
    site.edit_config(1, |config| config.nodes[1].api.set_ip(shared_ip));
    let address = start_added_machine(&mut site);
    client.get(format!("https://{address}/health")).send().unwrap();
}

#[test]
fn client_of_a_forwarded_ip_address_trusts_an_added_machine() {
    let (mut site, shared_ip, client) = add_machine_to_shared_address();
    let (node_address, listener) = (start_added_machine(&mut site), TcpListener::bind((shared_ip, 0)).unwrap());
    let url = format!("https://{}/health", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        let (inbound, outbound) = (listener.accept().unwrap().0, TcpStream::connect(node_address).unwrap());
        std::thread::scope(|scope| {
            scope.spawn(|| std::io::copy(&mut &inbound, &mut &outbound));
            scope.spawn(|| std::io::copy(&mut &outbound, &mut &inbound));
        });
    });
    client.get(url).send().unwrap();
    client.get(format!("https://{node_address}/health")).send().unwrap();
}

#[test]
fn doctor_reports_an_expired_api_certificate_until_the_node_has_loaded_another() {
    let (mut site, key) = (install_tls_site(), rcgen::KeyPair::generate().unwrap());
    let mut parameters = rcgen::CertificateParams::new(["ws0".to_owned()]).unwrap();
    parameters.not_after = rcgen::date_time_ymd(2000, 1, 1);
    let paths = CertificateUse::Api.get_paths(&site.get_path("site/bundles/ws0/certificates"), "ws0");
    fs::write(&paths.certificate, parameters.self_signed(&key).unwrap().pem()).unwrap();
    fs::write(paths.key, key.serialize_pem()).unwrap();
    let reports_expiry = |site: &Site, command| {
        let text = String::from_utf8(site.run_on_machine(0, command).stdout).unwrap();
        text.contains("FAIL  ws0: its API certificate expired at 2000-01-01")
    };
    assert!(reports_expiry(&site, "doctor --local"));
    restart_node(&mut site);
    parameters.not_after = rcgen::date_time_ymd(3000, 1, 1);
    fs::write(paths.certificate, parameters.self_signed(&key).unwrap().pem()).unwrap();
    assert!(reports_expiry(&site, "doctor"));
    get_text(site.run_on_machine(0, "apply"), true);
    assert!(!reports_expiry(&site, "doctor"));
}
