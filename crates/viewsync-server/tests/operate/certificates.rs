use std::fs;
use std::time::{Duration, SystemTime};

use viewsync::Fleet;
use viewsync::tls::Authority;

use crate::cluster::{Cluster, SECURED, channel, eventually};

fn issue(cluster: &Cluster, authority: &Authority, lasting: Duration) {
    let fleet = Fleet::load(cluster.path("fleet.toml")).unwrap();
    let issued = authority.issue(fleet.cluster(), &fleet.servers()[0], SystemTime::now() + lasting);
    issued.unwrap().save(&cluster.path("certs")).unwrap();
}

#[test]
fn status_warns_of_expiry_and_a_renewal_is_taken_up_unasked() {
    let cluster = Cluster::formed("a", &[SECURED, &channel("g", "a")]);
    assert_eq!(cluster.concern("certificate", "a"), None);
    cluster.run("certs --renew --days 10").expect(0, &[]);
    eventually("it is in use", || {
        cluster.concern("certificate", "a").filter(|it| it.contains("9 days"))
    });
    cluster.run("status").expect(0, &["warning: a (its certificate expires in 9 days). Run"]);
}

#[test]
fn a_reload_reaches_a_server_as_soon_as_its_expired_certificate_is_renewed() {
    let cluster = Cluster::formed("a", &[SECURED, &channel("g", "a")]);
    let authority = Authority::load(&cluster.path("certs")).unwrap();
    eventually("it has a certificate that is about to expire", || {
        issue(&cluster, &authority, Duration::from_secs(3));
        (cluster.run("reload --no-wait").code == 0).then_some(())
    });
    eventually("that has expired", || cluster.run("status").text.find("its certificate expired"));
    cluster.run("certs --renew").expect(0, &[]);
    cluster.run("reload").expect(0, &["1 of 1 server reloaded"]);
}

#[test]
fn another_authority_is_not_trusted_until_a_reload() {
    let cluster = Cluster::formed("a", &[SECURED, &channel("g", "a")]);
    let (dir, trusted) = (cluster.path("certs"), cluster.path("certs/ca.pem"));
    let old = fs::read_to_string(&trusted).unwrap();
    let other = Authority::generate(&"test".parse().unwrap()).unwrap();
    other.save(&dir).unwrap();
    fs::write(&trusted, old + &fs::read_to_string(&trusted).unwrap()).unwrap();
    issue(&cluster, &other, Duration::from_secs(3600));

    eventually("it is refused", || cluster.concern("renewal", "a"));
    assert_eq!(cluster.concern("certificate", "a"), None);
    cluster.run("reload").expect(0, &[]);
    assert!(cluster.concern("certificate", "a").is_some());
}
