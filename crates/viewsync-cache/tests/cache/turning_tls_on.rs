//! From plain text to TLS alone by rolling restarts, in the middle of a sale.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use crate::failures::StopOnDrop;
use crate::fleet::{Fleet, eventually};

const PLAIN: &str = "groups.g.roster = ['s0', 's1', 's2']\nsettings.evict_after_ms = 2000";
const SEATS_IN_A_ROW: usize = 30;

fn row(command: &str, server: usize, row: usize) -> impl Iterator<Item = String> {
    (0..SEATS_IN_A_ROW).map(move |seat| command.replace("SEAT", &format!("{server}:{row}:{seat}")))
}

#[test]
fn tls_is_turned_on_under_load_and_no_sale_fails_or_is_lost() {
    let mut fleet = Fleet::start(3, PLAIN);
    fleet.until(0..3, "members=3");
    // A buyer at each server, which stands aside only while that server restarts.
    let clients = &[0, 1, 2].map(|server| Mutex::new(Some(fleet.client(server))));
    let (stop, rows_sold) = (&AtomicBool::new(false), &[0; 3].map(AtomicUsize::new));
    std::thread::scope(|scope| {
        let _stop = StopOnDrop(stop);
        for (server, sold) in rows_sold.iter().enumerate() {
            scope.spawn(move || {
                while !stop.load(Relaxed) {
                    if let Some(client) = clients[server].lock().unwrap().as_mut() {
                        let claims = row("SET SEAT ann NX", server, sold.load(Relaxed));
                        assert_eq!(client.pipeline(claims), ["OK"; SEATS_IN_A_ROW]);
                        sold.fetch_add(1, Relaxed);
                    }
                    std::thread::sleep(std::time::Duration::from_millis(1));
                }
            });
        }
        for tls in ["{ dir = 'certs', allow_plaintext = 'everyone' }", "{ dir = 'certs' }"] {
            fleet.configure(&format!("{PLAIN}\ntls = {tls}"));
            for (server, client) in clients.iter().enumerate() {
                client.lock().unwrap().take();
                fleet.signal(server, "TERM");
                assert!(fleet.exit_status(server).success());
                fleet.restart(server);
                *client.lock().unwrap() = Some(fleet.client(server));
                fleet.until(0..3, "members=3");
                for sold in rows_sold {
                    let before = sold.load(Relaxed);
                    eventually("sales to go on", || sold.load(Relaxed) > before + 2);
                }
            }
        }
    });

    let mut auditor = fleet.client(0);
    for (server, sold) in rows_sold.iter().enumerate() {
        for number in 0..sold.load(Relaxed) {
            assert_eq!(auditor.pipeline(row("GET SEAT", server, number)), ["ann"; SEATS_IN_A_ROW]);
        }
    }
    for server in 0..3 {
        assert!(fleet.get(server, "/status").contains(r#""tls":"loopback""#));
    }
}
