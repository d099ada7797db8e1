//! After a loss, the operator puts the sales back before any buyer is served.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use crate::failures::StopOnDrop;
use crate::fleet::{Client, Fleet, eventually, of_each_kind};
use crate::stops::stop;

pub const FLEET: &str = "auth.operator_token_file = 'operator.token'
                     settings.evict_after_ms = 2000
                     groups.g.roster = ['s0', 's1', 's2']";
const SOLD: usize = 5000;

/// The disks lose their logs too, or a durable group would just go on.
pub fn cut_power(fleet: &mut Fleet) {
    cut_power_and(fleet, |_| {});
}

fn cut_power_and(fleet: &mut Fleet, once_restarted: impl FnOnce(&Fleet)) {
    fleet.destroy_states(0..3);
    (0..3).for_each(|server| fleet.restart(server));
    once_restarted(fleet);
    fleet.until(0..3, "halted,");
    fleet.until(0..3, "members=3");
}

pub fn operator(fleet: &Fleet, server: usize) -> Client {
    let mut client = fleet.client(server);
    client.transcript("AUTH operator operator-secret => OK");
    client
}

/// The last of the steps that `status` gives.
fn advised_resume(fleet: &Fleet) -> String {
    advised(fleet, "RESUME g")
}

fn resume(fleet: &Fleet, server: usize, group: &str) {
    let resume = advised(fleet, &format!("RESUME {group}"));
    operator(fleet, server).transcript(&format!("{resume} => OK"));
}

/// An operator who has sent the line that `status` gives for the head of this group's file.
fn refiller(fleet: &Fleet, server: usize, group: &str) -> Client {
    let mut client = operator(fleet, server);
    client.transcript(&format!("{} => OK", advised(fleet, &format!("REFILL {group}"))));
    client
}

pub fn advised(fleet: &Fleet, start: &str) -> String {
    let mut command = None;
    eventually("status to give the steps", || {
        command = fleet.status().groups.iter().find_map(|group| {
            let steps = group.app_trouble()?;
            Some(steps[steps.find(start)?..].split('`').next()?.to_owned())
        });
        command.is_some()
    });
    command.unwrap()
}

#[test]
fn only_a_server_on_the_roster_takes_a_refill_or_an_order() {
    let mut fleet = Fleet::start(4, FLEET);
    fleet.until(0..3, "members=3");
    fleet.client(3).transcript("SET seat ann => OK");
    operator(&fleet, 3).transcript("GET seat => ann");
    cut_power(&mut fleet);
    eventually("s3 to find the halted group", || {
        fleet.client(3).say("GET seat").starts_with("HALTED")
    });
    refiller(&fleet, 3, "g").transcript(&format!("SET seat eve => {OUTSIDE}"));
    operator(&fleet, 3).transcript(&format!("{} => {OUTSIDE}", advised_resume(&fleet)));
    refiller(&fleet, 0, "g").transcript("SET seat ann NX => OK");
    refiller(&fleet, 1, "g").transcript("GET seat => ann \n RESUME g => OK");
    fleet.client(3).transcript("GET seat => ann");
}

#[test]
fn a_group_is_refilled_after_a_power_cut_while_buyers_retry_and_sells_no_seat_twice() {
    of_each_kind(|kind| {
        let mut fleet = Fleet::start(4, &format!("{FLEET}\n{kind}"));
        fleet.until(0..3, "members=3");
        let sales = || (0..SOLD).map(|seat| format!("SET seat:{seat} ann NX"));
        assert!(fleet.client(0).pipeline(sales()).iter().all(|reply| reply == "OK"));
        cut_power(&mut fleet);

        let (stop, refused) = (&AtomicBool::new(false), &AtomicUsize::new(0));
        std::thread::scope(|scope| {
            let _stop = StopOnDrop(stop);
            let buy = |server| {
                let mut buyer = fleet.client(server);
                // The end of the file is what a buyer could most easily get to first.
                let claims =
                    || (SOLD - 100..SOLD).map(|seat| format!("SET seat:{seat} bob NX GET"));
                scope.spawn(move || {
                    while !stop.load(Relaxed) {
                        let replies = buyer.pipeline(claims());
                        assert!(!replies.contains(&"nil".into()), "a seat was sold twice");
                        if replies.iter().all(|reply| reply == "ann") {
                            return buyer.transcript(&format!("SET free:{server} bob NX => OK"));
                        }
                        refused.fetch_add(usize::from(replies[0].starts_with("HALTED")), Relaxed);
                    }
                })
            };
            let buyers = [0, 1, 2, 3].map(buy);
            eventually("buyers to be refused", || refused.load(Relaxed) > 20);

            // Through one member, and then through another with RESUME hard on the heels of the last sale.
            let mut replies = refiller(&fleet, 2, "g").pipeline(sales().take(SOLD / 2));
            let rest = sales().skip(SOLD / 2).chain([advised_resume(&fleet)]);
            replies.extend(refiller(&fleet, 1, "g").pipeline(rest));
            assert!(replies.iter().all(|reply| reply == "OK"));
            buyers.into_iter().for_each(|buyer| buyer.join().unwrap());
        });
        let owners = fleet.client(2).pipeline((0..SOLD).map(|seat| format!("GET seat:{seat}")));
        assert!(owners.iter().all(|owner| owner == "ann"));
    });
}

#[test]
fn only_the_operator_is_served_and_a_refill_that_was_lost_again_does_not_open_the_group() {
    let mut fleet = Fleet::start(3, FLEET);
    fleet.until(0..3, "members=3");
    fleet.client(0).transcript("SET seat ann => OK");
    cut_power(&mut fleet);
    let head = advised(&fleet, "REFILL g");
    fleet.client(0).transcript(&format!(
        "
        AUTH operator client-secret => WRONGPASS...
        AUTH operator-secret => WRONGPASS...
        SET seat bob => HALTED...
        AUTH operator operator-secret => OK
        GET seat => nil
        {head} => OK
        SET seat ann => OK
        GET seat => ann
        AUTH client-secret => OK
        GET seat => HALTED...
        RESUME g => NOPERM...
        ",
    ));
    let outdated = advised_resume(&fleet);
    cut_power(&mut fleet);
    operator(&fleet, 0).transcript(&format!("{outdated} => ERR the group is in another epoch..."));
    fleet.client(0).transcript("SET seat bob NX => HALTED...");
    refiller(&fleet, 0, "g")
        .transcript(&format!("SET seat ann => OK \n {} => OK", advised_resume(&fleet)));
    fleet.client(0).transcript("SET seat bob NX GET => ann");
}

#[test]
fn an_outsider_that_was_idle_through_the_loss_finds_the_halted_group_at_the_first_try() {
    let mut fleet = Fleet::start(4, FLEET);
    fleet.until(0..3, "members=3");
    fleet.client(3).transcript("SET seat ann => OK");
    // With no request under way, it does not look for a newer route.
    fleet.signal(3, "STOP");
    cut_power_and(&mut fleet, |fleet| fleet.force_as_advised_without("g", 3));
    let resume = advised_resume(&fleet);
    fleet.signal(3, "CONT");
    operator(&fleet, 3).transcript(&format!("{resume} => {OUTSIDE}"));
    operator(&fleet, 0).transcript(&format!("{resume} => OK"));
    fleet.client(3).transcript("SET seat ann NX => OK");
}

/// It is given only for what a member's client could have done.
const OUTSIDE: &str = "NOPERM group g takes this only through a server on its roster...";
const OUTDATED: &str = "ERR group g has had a loss or a RESUME...";

/// A server cannot tell commands that the network has held back from those that are sent late.
#[test]
fn what_is_left_of_an_abandoned_refill_overwrites_no_later_sale() {
    let mut fleet = Fleet::start(4, FLEET);
    fleet.until(0..3, "members=3");
    cut_power(&mut fleet);
    // Through a member and through an outsider: one that has sent a write, and one that has yet to.
    let mut abandoned = [0, 3, 1, 3].map(|server| refiller(&fleet, server, "g"));
    abandoned[0].transcript("SET seat ann => OK");
    abandoned[1].transcript(&format!("SET seat ann => {OUTSIDE}"));
    let mut second = refiller(&fleet, 2, "g");
    second.transcript(&format!("SET seat ann => OK \n {} => OK", advised_resume(&fleet)));
    fleet.client(2).transcript("DEL seat => :1");
    assert_eq!(fleet.sell(2, "bob"), ["nil"]);
    // A member that joins later must know of the RESUME too.
    fleet.restart(2);
    fleet.until([2, 0, 1], "members=3");

    for late in &mut abandoned {
        (0..40).for_each(|seat| late.transcript(&format!("SET seat:{seat} ann => {OUTDATED}")));
        late.transcript(&format!("DEL seat:0 => {OUTDATED} \n GET seat:0 => bob"));
    }
    assert_eq!(fleet.sell(0, "eve"), ["bob"]);
    for server in 0..4 {
        operator(&fleet, server).transcript(
            "SET comp ann => NOTHALTED... \n AUTH client-secret => OK \n SET comp ann => OK",
        );
    }
}

/// Starts a refill that gives the seat to ann, through an outsider that is paused and so has yet to accept
/// the connection. Another refill replaces it, and the seat is then sold again to bob.
fn resell_beside_a_refill_that_waits_to_be_accepted(names_its_halt: bool) -> (Fleet, TcpStream) {
    let mut fleet = Fleet::start(4, FLEET);
    fleet.until(0..3, "members=3");
    cut_power(&mut fleet);
    let (head, resume) = (advised(&fleet, "REFILL g"), advised_resume(&fleet));
    fleet.client(3);
    fleet.signal(3, "STOP");
    let mut late = TcpStream::connect(("127.0.0.1", fleet.port(3))).unwrap();
    let line = if names_its_halt { &head } else { "PING" };
    write!(late, "AUTH operator operator-secret\r\n{line}\r\nSET seat ann\r\n").unwrap();
    operator(&fleet, 0)
        .transcript(&format!("{head} => OK \n SET seat ann => OK \n {resume} => OK"));
    fleet.client(0).transcript("DEL seat => :1 \n SET seat bob NX => OK");
    (fleet, late)
}

/// Wakes the outsider, and returns its answer to that refill's write.
fn deliver(fleet: &Fleet, late: TcpStream) -> String {
    fleet.signal(3, "CONT");
    late.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    let answer = BufReader::new(late).lines().nth(2).unwrap().unwrap();
    assert!(!answer.starts_with("-NOPERM"), "a member would have let it in");
    answer
}

#[test]
fn a_refill_that_is_accepted_only_after_the_resume_overwrites_no_sale() {
    for names_its_halt in [false, true] {
        let (fleet, late) = resell_beside_a_refill_that_waits_to_be_accepted(names_its_halt);
        let answer = deliver(&fleet, late);
        assert_eq!(fleet.client(0).say("GET seat"), "bob", "{answer}");
    }
}

#[test]
fn a_refill_that_is_accepted_only_in_the_next_halt_overwrites_no_sale() {
    for names_its_halt in [false, true] {
        let (mut fleet, late) = resell_beside_a_refill_that_waits_to_be_accepted(names_its_halt);
        cut_power_and(&mut fleet, |fleet| fleet.force_as_advised_without("g", 3));
        let resume = advised_resume(&fleet);
        refiller(&fleet, 0, "g").transcript("SET seat bob => OK");
        deliver(&fleet, late);
        operator(&fleet, 0).transcript(&format!("{resume} => OK"));
        assert_eq!(fleet.client(0).say("GET seat"), "bob", "a late refill overwrites no sale");
    }
}

/// A file gives the seat to ann. It is resold to bob, the group halts again and is refilled, and only then does
/// that file arrive, on a new connection. Returns who has the seat.
fn send_a_file_in_the_next_halt(names_its_halt: bool, next_is_named: bool) -> String {
    let mut fleet = Fleet::start(4, FLEET);
    fleet.until(0..3, "members=3");
    cut_power(&mut fleet);
    let file = put_back(&fleet, "SET seat ann", names_its_halt);
    resume(&fleet, 0, "g");
    fleet.client(0).transcript("SET seat bob => OK");
    cut_power(&mut fleet);
    put_back(&fleet, "SET seat bob", next_is_named);
    for server in [1, 3] {
        operator(&fleet, server).pipeline(&file);
    }
    resume(&fleet, 0, "g");
    fleet.client(0).say("GET seat")
}

/// Returns the file as it was first sent. One that names no halt is refused, and sent again as the error says.
fn put_back(fleet: &Fleet, sale: &str, names_its_halt: bool) -> Vec<String> {
    let named = vec![advised(fleet, "REFILL g"), sale.into()];
    if !names_its_halt {
        operator(fleet, 0).transcript(&format!("{sale} => {UNNAMED}"));
    }
    assert_eq!(operator(fleet, 0).pipeline(&named), ["OK"; 2]);
    if names_its_halt { named } else { vec![sale.into()] }
}

#[test]
fn a_file_that_names_an_earlier_halt_overwrites_no_sale() {
    assert_eq!(send_a_file_in_the_next_halt(true, true), "bob");
}

#[test]
fn a_file_that_names_no_halt_overwrites_no_sale_in_the_next() {
    assert_eq!(send_a_file_in_the_next_halt(false, true), "bob");
}

#[test]
fn a_late_file_overwrites_no_sale_though_no_file_names_its_halt() {
    assert_eq!(send_a_file_in_the_next_halt(false, false), "bob");
}

/// Its new connection has repeated `AUTH`, and not `REFILL`.
#[test]
fn a_tool_that_has_reconnected_neither_writes_nor_resumes_whoever_owns_the_keys() {
    let mut fleet = Fleet::start(4, FLEET);
    fleet.until(0..3, "members=3");
    cut_power(&mut fleet);
    // These change nothing.
    let mut named = refiller(&fleet, 0, "g");
    (0..40).for_each(|seat| named.transcript(&format!("DEL seat:{seat} => :0")));
    let assert_refused = |fleet: &Fleet| {
        let resume = advised_resume(fleet);
        for seat in 0..40 {
            let mut tool = operator(fleet, seat % 4);
            let mut reply = String::new();
            eventually("an owner to answer", || {
                reply = tool.say(&format!("SET seat:{seat} ann"));
                reply == "OK" || reply.starts_with("ERR")
            });
            assert!(reply.starts_with(UNNAMED.trim_end_matches('.')), "{reply}");
            tool.transcript(&format!("{resume} => {UNNAMED}"));
        }
    };
    assert_refused(&fleet);
    // Each then knows only what its snapshot says.
    for server in 0..3 {
        fleet.restart(server);
        fleet.until([server, (server + 1) % 3, (server + 2) % 3], "members=3");
    }
    assert_refused(&fleet);
    resume(&fleet, 0, "g");
    assert_eq!(fleet.sell(0, "bob"), ["nil"]);
}

#[test]
fn a_wrong_token_in_an_order_counts_as_one_in_auth_does() {
    let fleet = Fleet::start(3, FLEET);
    fleet.until(0..3, "members=3");
    let mut client = fleet.client(0);
    (0..10).for_each(|_| client.transcript("RESUME g => NOPERM..."));
    client.transcript(
        "
        RESUME g one => NOPERM...
        HALT g two => NOPERM...
        AUTH operator three => WRONGPASS...
        RESUME g four EPOCH 1-1 => NOPERM...
        PING => PONG
        RESUME g five => NOPERM...
        ",
    );
    assert!(redis::cmd("PING").exec(&mut client.0).is_err());
}

const UNNAMED: &str = "ERR group g was not named...";

#[test]
fn a_resume_with_half_of_its_guard_opens_nothing() {
    let with_no_token = (FLEET.split_once('\n').unwrap().1, "client-secret", "ERR syntax...");
    for (toml, token, error) in [(FLEET, "operator-secret", "NOPERM..."), with_no_token] {
        let mut fleet = Fleet::start(3, toml);
        fleet.until(0..3, "members=3");
        cut_power(&mut fleet);
        let mut operator = fleet.client(0);
        operator.transcript(&format!("AUTH operator {token} => OK"));
        operator.transcript(&format!("RESUME g EPOCH => {error} \n RESUME g 1-1 => {error}"));
        fleet.client(1).transcript("GET seat => HALTED...");
    }
}

#[test]
fn a_stop_of_the_fleet_neither_ends_a_halt_nor_brings_one_back() {
    of_each_kind(|kind| {
        let mut fleet = Fleet::start(3, &format!("{FLEET}\n{kind}"));
        let stop_and_start = |fleet: &mut Fleet| {
            stop(fleet, 0..3);
            (0..3).for_each(|server| fleet.restart(server));
            fleet.until(0..3, "members=3");
        };
        fleet.until(0..3, "members=3");
        cut_power(&mut fleet);
        refiller(&fleet, 0, "g").transcript("SET first ann => OK");
        stop_and_start(&mut fleet);
        (0..3).for_each(|server| fleet.client(server).transcript("SET second bob NX => HALTED..."));
        refiller(&fleet, 1, "g").transcript("SET second ann => OK \n RESUME g => OK");
        stop_and_start(&mut fleet);
        fleet.client(2).transcript("MGET first second => ann,ann");
        assert_eq!(fleet.sell(0, "bob"), ["nil"]);
    });
}

#[test]
fn a_halted_group_removes_its_expired_keys() {
    let mut fleet = Fleet::start(3, FLEET);
    fleet.until(0..3, "members=3");
    cut_power(&mut fleet);
    refiller(&fleet, 0, "g").transcript("SET sold ann => OK \n SET held bob PX 1 => OK");
    fleet.until(0..3, "keys=1,");
    fleet.client(1).transcript("GET sold => HALTED...");
}

#[test]
fn a_file_with_a_mistaken_first_line_neither_writes_nor_resumes() {
    let mut fleet = Fleet::start(3, FLEET);
    fleet.until(0..3, "members=3");
    cut_power(&mut fleet);
    let (head, resume) = (advised(&fleet, "REFILL g"), advised_resume(&fleet));
    fleet.client(0).transcript(&format!("{head} => NOPERM..."));
    for mistake in ["REFILL", "REFILL g", "REFILL g soon", "REFILL nobody 1-1"] {
        operator(&fleet, 0).transcript(&format!(
            "{mistake} => ERR... \n SET seat eve => {UNNAMED} \n {resume} => {UNNAMED}"
        ));
    }
    operator(&fleet, 0).transcript(&format!(
        "REFILL g 1-1 => OK \n SET seat eve => ERR group g is in another epoch...
         RESUME g => {INCOMPLETE} \n {resume} => ERR this connection's..."
    ));
    operator(&fleet, 0)
        .transcript("REFILL g 1-1 => OK \n RESUME g => ERR the group is in another epoch...");

    // A tool that waits for no answer is served if it names the halt.
    let mut hasty = TcpStream::connect(("127.0.0.1", fleet.port(0))).unwrap();
    let file = format!("AUTH operator operator-secret\n{head}\nSET seat ann NX\n{resume}\n");
    hasty.write_all(file.as_bytes()).unwrap();
    let replies = BufReader::new(hasty).lines().take(4).map(Result::unwrap);
    assert_eq!(Vec::from_iter(replies), ["+OK"; 4]);
    fleet.client(1).transcript("GET seat => ann");
}

#[test]
fn a_refill_of_an_earlier_halt_is_refused_and_so_is_a_write_behind_the_resume() {
    let mut fleet = Fleet::start(4, FLEET);
    fleet.until(0..3, "members=3");
    cut_power(&mut fleet);
    let mut abandoned = refiller(&fleet, 3, "g");
    cut_power(&mut fleet);
    let mut second = refiller(&fleet, 0, "g");
    second.transcript("SET seat bob => OK");
    abandoned.transcript(&format!("SET seat ann => {OUTDATED} \n RESUME g => {OUTDATED}"));
    let commands = [advised_resume(&fleet), "SET seat eve".into(), "GET seat".into()];
    let replies = second.pipeline(commands);
    assert!(replies[1].starts_with("NOTHALTED"), "{replies:?}");
    assert_eq!([&replies[0], &replies[2]], ["OK", "bob"]);
}

/// Groups `g` and `h` divide the seats by hash, and `s6` is in neither.
const SIBLING: &str = "groups.h.roster = ['s3', 's4', 's5']";

fn start_siblings() -> Fleet {
    let fleet = Fleet::start(7, &format!("{FLEET}\n{SIBLING}"));
    fleet.until(0..6, "members=3");
    assert_eq!(fleet.sell(3, "ann"), ["nil"]);
    fleet
}

fn halt_the_sibling(fleet: &mut Fleet) {
    fleet.destroy_states(3..6);
    (3..6).for_each(|server| fleet.restart(server));
    fleet.until(3..6, "halted,");
    fleet.until(3..6, "members=3");
}

/// The first word of each reply to a file that gives all forty seats to ann.
fn refill(operator: &mut Client) -> Vec<String> {
    let replies = operator.pipeline((0..40).map(|seat| format!("SET seat:{seat} ann")));
    replies.iter().map(|reply| reply.split(' ').next().unwrap().to_owned()).collect()
}

/// What becomes of replies that are due from `g` at this server.
fn through<'a>(server: usize, due: &[&'a str]) -> Vec<&'a str> {
    due.iter().map(|it| if *it == "OK" && server >= 3 { "NOPERM" } else { it }).collect()
}

/// Sells again to bob each seat whose group is open. Returns what a refill must then be answered.
fn resell(fleet: &Fleet, server: usize) -> Vec<&'static str> {
    let replies = fleet.client(server).pipeline((0..40).map(|seat| format!("SET seat:{seat} bob")));
    let due = Vec::from_iter(replies.iter().map(|it| if it == "OK" { "NOTHALTED" } else { "OK" }));
    assert!(due.contains(&"OK") && due.contains(&"NOTHALTED"), "{replies:?}");
    due
}

#[track_caller]
fn assert_every_sale_is_kept(fleet: &Fleet, due: &[&str]) {
    let owners = fleet.client(6).pipeline((0..40).map(|seat| format!("GET seat:{seat}")));
    assert_eq!(
        owners,
        Vec::from_iter(due.iter().map(|it| if *it == "OK" { "ann" } else { "bob" }))
    );
}

#[test]
fn a_refill_overwrites_no_sale_of_an_open_group_with_the_same_prefix() {
    let mut fleet = start_siblings();
    cut_power(&mut fleet);
    let due = resell(&fleet, 0);
    let open_seat = due.iter().position(|it| *it == "NOTHALTED").unwrap();
    let write = format!("SET seat:{open_seat} ann");
    let mut abandoned = [0, 3, 6].map(|server| operator(&fleet, server));
    for server in [0, 3, 6] {
        operator(&fleet, server).transcript(&format!("{write} => NOTHALTED group h..."));
        assert_eq!(refill(&mut refiller(&fleet, server, "g")), through(server, &due));
    }
    operator(&fleet, 0).transcript(&format!("{} => OK", advised_resume(&fleet)));
    abandoned.iter_mut().for_each(|late| late.transcript(&format!("{write} => NOTHALTED...")));
    assert_every_sale_is_kept(&fleet, &due);
    operator(&fleet, 6).transcript(&format!("{write} => NOTHALTED..."));
    fleet.client(6).transcript(&format!("{write} => OK"));
}

#[test]
fn two_halted_groups_with_the_same_prefix_are_refilled_one_after_the_other() {
    let mut fleet = start_siblings();
    fleet.destroy_states(3..6);
    (3..6).for_each(|server| fleet.restart(server));
    fleet.until(3..6, "halted,");
    cut_power(&mut fleet);
    fleet.until(3..6, "members=3");
    // One file for both goes to a member of each.
    let [at_g, at_h] = [0, 3].map(|server| {
        let mut both = refiller(&fleet, server, "g");
        both.transcript(&format!("{} => OK", advised(&fleet, "REFILL h")));
        refill(&mut both)
    });
    for (one, other) in at_g.iter().zip(&at_h) {
        assert_eq!([one.min(other), one.max(other)], ["NOPERM", "OK"]);
    }
    operator(&fleet, 0).transcript(&format!("{} => OK", advised_resume(&fleet)));

    let due = resell(&fleet, 3);
    assert_eq!(refill(&mut refiller(&fleet, 3, "h")), due);
    resume(&fleet, 3, "h");
    assert_every_sale_is_kept(&fleet, &due);
}

#[test]
fn a_refill_stays_out_of_an_open_group_when_the_halted_one_has_failed_again() {
    let mut fleet = start_siblings();
    cut_power(&mut fleet);
    let seat = resell(&fleet, 0).iter().position(|it| *it == "NOTHALTED").unwrap();
    (0..3).for_each(|server| fleet.kill(server));
    operator(&fleet, 3)
        .transcript(&format!("SET seat:{seat} ann => NOTHALTED... \n GET seat:{seat} => bob"));
}

#[test]
fn a_loss_with_no_halt_does_not_bring_back_the_era_of_an_abandoned_refill() {
    let mut fleet = Fleet::start(4, &format!("{FLEET}\ngroups.g.app.on_loss = 'carry_on'"));
    fleet.until(0..3, "members=3");
    let mut abandoned = operator(&fleet, 3);
    eventually("the outsider to serve", || abandoned.say("SET seat ann").starts_with("NOTHALTED"));
    fleet.client(3).transcript("SET seat ann => OK");
    operator(&fleet, 0).transcript(&format!("{} => OK", fleet.resume(0, "g")));
    fleet.destroy_states(0..3);
    (0..3).for_each(|server| fleet.restart(server));
    let mut buyer = fleet.client(3);
    eventually("the seat to be free", || buyer.say("GET seat") == "nil");
    buyer.transcript("SET seat bob NX => OK");
    abandoned.transcript(&format!("SET seat ann => {OUTDATED}"));
}

/// What the manual says to do for the kept side of a split, if it never halted.
#[test]
fn sales_are_put_back_into_an_open_group_by_an_ordinary_client_while_its_sibling_is_halted() {
    let mut fleet = start_siblings();
    cut_power(&mut fleet);
    let due = resell(&fleet, 0);
    let open = Vec::from_iter((0..40).filter(|seat| due[*seat] == "NOTHALTED"));
    let (sold_twice, lost) = open.split_first().unwrap();
    let mut client = fleet.client(3);
    for seat in lost {
        client.transcript(&format!("DEL seat:{seat} => :1"));
        operator(&fleet, 3).transcript(&format!("SET seat:{seat} ann => NOTHALTED..."));
        client.transcript(&format!("SET seat:{seat} ann NX GET => nil"));
        fleet.client(6).transcript(&format!("SET seat:{seat} eve NX GET => ann"));
    }
    client.transcript(&format!("SET seat:{sold_twice} ann NX GET => bob"));
}

/// Group `h` halts, and a file is exported for it. Then `g` cancels one seat, resells another, and halts too,
/// before that file is sent. Returns those two seats.
fn send_a_file_from_before_the_halt(fleet: &mut Fleet, names_its_halt: bool) -> [usize; 2] {
    halt_the_sibling(fleet);
    let mut buyer = fleet.client(0);
    let mut open = (0..40).filter(|seat| buyer.say(&format!("GET seat:{seat}")) == "ann");
    let [cancelled, resold] = [(); 2].map(|()| open.next().unwrap());
    buyer.transcript(&format!("DEL seat:{cancelled} => :1 \n SET seat:{resold} bob => OK"));
    cut_power(fleet);
    refill(&mut if names_its_halt { refiller(fleet, 3, "h") } else { operator(fleet, 3) });
    resume(fleet, 3, "h");
    [cancelled, resold]
}

#[test]
fn a_file_that_is_made_as_status_says_undoes_one_from_before_the_halt() {
    let mut fleet = start_siblings();
    let [cancelled, resold] = send_a_file_from_before_the_halt(&mut fleet, true);
    let resume = advised_resume(&fleet);
    let steps = fleet.status().groups[0].app_trouble().unwrap_or_default().to_owned();
    assert!(steps.contains("export a new FILE: `REFILL g "), "{steps}");
    assert!(steps.contains("SET or DEL for every key"), "{steps}");
    let owners = Vec::from_iter((0..40).map(|seat| match seat {
        _ if seat == cancelled => "nil",
        _ if seat == resold => "bob",
        _ => "ann",
    }));
    refiller(&fleet, 0, "g").pipeline(owners.iter().enumerate().map(
        |(seat, owner)| match *owner {
            "nil" => format!("DEL seat:{seat}"),
            owner => format!("SET seat:{seat} {owner}"),
        },
    ));
    operator(&fleet, 0).transcript(&format!("{resume} => OK"));
    assert_eq!(fleet.client(3).pipeline((0..40).map(|seat| format!("GET seat:{seat}"))), owners);
}

#[test]
fn a_group_refuses_a_file_that_was_exported_before_it_halted() {
    let mut fleet = start_siblings();
    let [cancelled, _] = send_a_file_from_before_the_halt(&mut fleet, false);
    operator(&fleet, 0).transcript(&format!("{} => OK", advised_resume(&fleet)));
    let owner = fleet.client(0).say(&format!("GET seat:{cancelled}"));
    assert!(owner != "ann", "a cancellation was undone");
}

#[test]
fn a_file_goes_only_into_the_halted_groups_that_it_names() {
    let mut fleet = start_siblings();
    cut_power(&mut fleet);
    let is_in_g = Vec::from_iter(resell(&fleet, 0).iter().map(|due| *due == "OK"));
    let head = advised(&fleet, "REFILL g");
    halt_the_sibling(&mut fleet);
    refiller(&fleet, 3, "h").pipeline((0..40).map(|seat| format!("SET seat:{seat} bob")));

    let due = Vec::from_iter(is_in_g.iter().map(|it| if *it { "OK" } else { "ERR" }));
    for server in [0, 3, 6] {
        let mut client = operator(&fleet, server);
        assert_eq!(refill(&mut client), ["ERR"; 40]);
        client.transcript(&format!("RESUME g => {UNNAMED} \n {head} => OK"));
        assert_eq!(refill(&mut client), through(server, &due));
        client.transcript("RESUME h => ERR group h was not named...");
    }
    resume(&fleet, 0, "g");
    resume(&fleet, 3, "h");
    assert_every_sale_is_kept(&fleet, &due);
}

/// With no password `redis-cli` ignores `--user`, and sends the file as any client would.
#[test]
fn a_file_that_is_not_sent_as_the_operator_overwrites_no_sale_of_an_open_group() {
    let fleet = Fleet::start(3, FLEET);
    fleet.until(0..3, "members=3");
    fleet.client(1).transcript("SET seat bob NX => OK");
    fleet.client(0).transcript(
        "REFILL other 1-1 => NOPERM... \n DEL seat => NOPERM... \n SET seat ann => NOPERM...",
    );
    fleet.client(2).transcript("GET seat => bob");
}

#[test]
fn an_open_groups_error_does_not_hide_that_a_tool_has_lost_its_refill_line() {
    let mut fleet = Fleet::start(4, &format!("{FLEET}\n{OPEN}"));
    fleet.until(0..3, "members=3");
    fleet.until([3], "members=1");
    cut_power(&mut fleet);
    refiller(&fleet, 0, "g").transcript("DEL g:other => :0");
    let resume = advised_resume(&fleet);
    operator(&fleet, 0)
        .transcript(&format!("DEL h:x g:seat => INDOUBT... \n {resume} => {UNNAMED}"));
}

const OPEN: &str = "groups.g.app.prefix = 'g:'\ngroups.h = { roster = ['s3'], app.prefix = 'h:' }";

/// The second connection is that of a tool which has reconnected in the middle of its file.
#[test]
fn a_reconnected_tool_opens_no_later_halt_though_its_resume_has_no_epoch() {
    let mut fleet = Fleet::start(3, FLEET);
    fleet.until(0..3, "members=3");
    cut_power(&mut fleet);
    refiller(&fleet, 0, "g").transcript("SET seat ann => OK");
    cut_power(&mut fleet);
    assert_ne!(operator(&fleet, 0).say("RESUME g"), "OK", "the first half of the file is lost");
}

const INCOMPLETE: &str = "ERR a line of this connection's refill has failed...";

#[test]
fn a_refill_with_a_failed_line_opens_nothing_unless_that_was_for_another_group() {
    let mut fleet = Fleet::start(4, &format!("{FLEET}\n{OPEN}"));
    fleet.until(0..3, "members=3");
    fleet.until([3], "members=1");
    cut_power(&mut fleet);
    let head = &*advised(&fleet, "REFILL g");
    for file in [
        &["SET g:seat ann", head][..],
        &["REFILL g 1-1", "SET g:seat ann", head],
        &[head, "SET g:seat ann smith"],
        &[head, "SET g:seat"],
        &[head, "ST g:seat ann"],
        &[head, "SET g:draft ann", "RENAME g:darft g:seat"],
        &[head, "MSET g:seat ann h:seat ann"],
        &[head, "MULTI", "SET g:other ann", "SET g:seat ann smith", "EXEC"],
    ] {
        let mut socket = TcpStream::connect(("127.0.0.1", fleet.port(0))).unwrap();
        let text = format!("AUTH operator operator-secret\n{}\nRESUME g\nQUIT\n", file.join("\n"));
        socket.write_all(text.as_bytes()).unwrap();
        let replies = std::io::read_to_string(socket).unwrap();
        assert!(replies.contains(INCOMPLETE.trim_end_matches('.')), "{file:?}: {replies}");
    }
    fleet.client(1).transcript("SET g:seat bob NX => HALTED...");
    refiller(&fleet, 0, "g").transcript(
        "SET h:seat ann => NOTHALTED... \n SET g:seat -1 => OK \n SET g:seat ann GET => -1
         RESUME nobody => ERR no such group \n RESUME g => OK",
    );
    fleet.client(1).transcript("SET g:seat bob NX GET => ann");
}

#[test]
fn a_connection_that_waited_at_a_paused_server_is_older_than_a_halt_since() {
    let fleet = Fleet::start(4, FLEET);
    fleet.until(0..3, "members=3");
    let resume = fleet.resume(0, "g");
    drop(operator(&fleet, 3));
    let address = ("127.0.0.1", fleet.port(3));
    fleet.signal(3, "STOP");
    let mut abandoned = TcpStream::connect(address).unwrap();
    write!(abandoned, "AUTH operator operator-secret\n{resume}\n").unwrap();
    std::thread::sleep(Duration::from_millis(100));
    operator(&fleet, 0).transcript(&format!("{} => OK", resume.replace("RESUME", "HALT")));
    fleet.signal(3, "CONT");
    let reply = BufReader::new(abandoned).lines().nth(1).unwrap().unwrap();
    assert!(reply.contains("since this connection was opened"), "{reply}");
}
