//! A crash loses no sale, and a bad disk costs only its member's place.

use std::ops::Range;

use crate::fleet::*;

const THREE: &str = "groups.g.roster = ['s0', 's1', 's2']\nauto_init = false";

/// A group of three, and how many of its seats have been sold.
struct Sale {
    fleet: Fleet,
    sold: usize,
}

impl Sale {
    fn open(toml: &str) -> Sale {
        let mut fleet = Fleet::stopped(3, 0, &format!("{THREE}\n{toml}"));
        fleet.preload("bad_disk");
        (0..3).for_each(|server| fleet.restart(server));
        fleet.init();
        fleet.until(0..3, "members=3");
        let mut sale = Sale { fleet, sold: 0 };
        sale.sell(0, 20);
        sale
    }

    fn buyer(seat: usize) -> String {
        format!("{seat:x>8000}")
    }

    /// Returns the error, if the next seat is not sold.
    fn try_selling(&mut self, client: &mut Client) -> Option<String> {
        let (seat, buyer) = (self.sold, Sale::buyer(self.sold));
        let reply = client.say(&format!("SET seat:{seat} {buyer} NX GET"));
        let error = Some(reply).filter(|it| it != "nil" && *it != buyer);
        self.sold += usize::from(error.is_none());
        error
    }

    fn sell(&mut self, server: usize, seats: usize) {
        let mut client = self.fleet.client(server);
        for _ in 0..seats {
            eventually("a sale", || self.try_selling(&mut client).is_none());
        }
    }

    fn set_disks(&self, servers: Range<usize>, fault: &str) {
        for server in servers {
            std::fs::write(self.fleet.dir.path().join(format!("s{server}.disk")), fault).unwrap();
        }
    }

    fn crash(&mut self) {
        (0..3).for_each(|server| self.fleet.signal(server, "STOP"));
        (0..3).for_each(|server| self.fleet.kill(server));
    }

    #[track_caller]
    fn restart_with_every_sale(&mut self) {
        (0..3).for_each(|server| self.fleet.restart(server));
        self.fleet.until(0..3, "members=3");
        let mut client = self.fleet.client(0);
        eventually("an answer", || client.say("EXISTS seat:0").starts_with([':', 'H']));
        for seat in 0..self.sold {
            let found = client.say(&format!("GET seat:{seat}"));
            assert!(found == Sale::buyer(seat), "seat {seat} of {}: {found:.80}", self.sold);
        }
    }

    fn row(&self, server: usize) -> viewsync_ops::ServerInGroup {
        self.fleet.status().groups.remove(0).servers.remove(server)
    }
}

#[test]
fn a_group_that_crashes_whole_comes_back_by_itself_from_its_checkpoints_and_logs() {
    at_each_stage(|stage| {
        let mut sale = Sale::open(stage);
        let first_segment = sale.fleet.dir.path().join("data/s0/g.log-0");
        eventually("a log", || first_segment.exists());
        for seats in [0, 600, 30] {
            sale.sell(1, seats);
            if seats > 500 {
                // Only what is overwritten brings one about.
                let mut client = sale.fleet.client(1);
                for seat in 0..sale.sold {
                    let again = format!("SET seat:{seat} {} XX", Sale::buyer(seat));
                    eventually("a write", || client.say(&again) == "OK");
                }
                eventually("a checkpoint", || sale.row(0).disk.unwrap().checkpoints > 0);
                eventually("the log to be freed", || !first_segment.exists());
            }
            sale.crash();
            sale.restart_with_every_sale();
        }
        let disk = sale.row(0).disk.unwrap();
        // If the crash came before a second checkpoint, that is 5 MiB of state, 20 of log, and room for 20 more.
        assert!(disk.syncs > 0 && (5 << 20..45 << 20).contains(&disk.used_bytes), "{disk:?}");
        eventually("status to give the size of the group's files", || {
            let files = sale.fleet.dir.path().join("data/s0").read_dir().unwrap().flatten();
            let own = files.filter(|it| it.file_name().to_string_lossy().starts_with("g."));
            let bytes: u64 = own.flat_map(|it| it.metadata()).map(|it| it.len()).sum();
            sale.row(0).disk.unwrap().used_bytes.abs_diff(bytes) < 1 << 20
        });
        assert!(sale.fleet.get(0, "/metrics").contains("viewsync_disk_sync_seconds_total{group"));
    });
}

#[test]
fn a_full_slow_or_broken_disk_costs_its_members_place_and_no_sale() {
    let mut sale = Sale::open("");
    for (server, fault) in ["full", "slow", "broken"].into_iter().enumerate() {
        let other = (server + 1) % 3;
        sale.set_disks(server..server + 1, fault);
        eventually(&format!("the {fault} disk to be left out"), || {
            sale.sell(other, 50);
            !sale.row(server).in_view
        });
        sale.sell(other, 10);
        eventually(&format!("status to show the {fault} disk"), || {
            let row = sale.row(server);
            row.disk_problem.is_some() || row.disk.is_some_and(|it| it.recent_sync_micros > 200_000)
        });
        sale.set_disks(0..3, "");
        sale.fleet.until(0..3, "members=3");
        eventually("the problem to go", || sale.row(server).disk_problem.is_none());
    }
    sale.crash();
    sale.restart_with_every_sale();
}

#[test]
fn a_group_with_no_room_refuses_writes_and_goes_on_once_there_is_room() {
    let mut sale = Sale::open("");
    sale.set_disks(0..3, "full");
    let mut client = sale.fleet.client(0);
    eventually("a clear refusal", || {
        let error = (0..100).find_map(|_| sale.try_selling(&mut client));
        error.is_some_and(|it| it.contains("disk"))
    });
    eventually("a read", || client.say("EXISTS seat:0") == ":1");
    eventually("status to say so", || {
        sale.fleet.status().groups[0].health == viewsync_ops::Health::Failing
    });
    // A new owner must take over with no room.
    sale.crash();
    (0..3).for_each(|server| sale.fleet.restart(server));
    // One server may have been left out, and then answers CLUSTERDOWN.
    let reads = |server: &usize| sale.fleet.client(*server).say("EXISTS seat:0") == ":1";
    eventually("a read at two members", || (0..3).filter(reads).count() >= 2);

    sale.set_disks(0..3, "");
    sale.sell(0, 10);
    sale.fleet.until(0..3, "members=3");
    sale.crash();
    sale.restart_with_every_sale();
}

#[test]
fn a_damaged_log_is_set_aside_and_loses_no_sale() {
    let mut sale = Sale::open("");
    // The log itself must go on past the damage, or it would only seem to lack its end.
    sale.sell(0, 30);
    let log = sale.fleet.dir.path().join("data/s0/g.log-0");
    eventually("a drain", || std::fs::read(&log).unwrap()[300_000..310_000].contains(&b'x'));
    for (server, file) in ["g.log-0", "g.checkpoint"].into_iter().enumerate() {
        sale.crash();
        let path = sale.fleet.dir.path().join(format!("data/s{server}/{file}"));
        let mut bytes = std::fs::read(&path).unwrap();
        bytes.iter_mut().take(100_000).skip(50).for_each(|byte| *byte ^= 1);
        std::fs::write(&path, &bytes).unwrap();
        sale.restart_with_every_sale();
        assert!(std::fs::read(path.with_file_name(format!("{file}-aside-1"))).unwrap() == bytes);
    }
}

/// A start does not read so far, and the application has by then taken some of the state.
#[test]
fn a_checkpoint_whose_damage_shows_only_as_it_is_loaded_is_set_aside_and_loses_no_sale() {
    let mut sale = Sale::open("");
    sale.sell(0, 300);
    let path = sale.fleet.dir.path().join("data/s0/g.checkpoint");
    // A joiner writes a checkpoint.
    sale.fleet.kill(0);
    sale.fleet.until(1..3, "members=2");
    sale.fleet.restart(0);
    sale.fleet.until(0..3, "members=3");
    sale.sell(0, 10);
    sale.crash();
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[2_400_000] ^= 1;
    std::fs::write(&path, &bytes).unwrap();
    sale.restart_with_every_sale();
    assert!(std::fs::read(path.with_file_name("g.checkpoint-aside-1")).unwrap() == bytes);
}

#[test]
fn a_running_group_is_made_durable_and_back_with_nothing_lost() {
    let mut sale = Sale::open("groups.g.durable = false");
    for durable in [true, false, true] {
        sale.fleet.reload(0..3, &format!("{THREE}\ngroups.g.durable = {durable}"));
        eventually("the change", || {
            sale.sell(0, 1);
            let dir = sale.fleet.dir.path();
            let has_log = |it| dir.join(format!("data/s{it}/g.checkpoint")).exists();
            let group = sale.fleet.status().groups.remove(0);
            (0..3).all(|it| has_log(it) == durable)
                && group.members == 3
                && group.agreed.is_some_and(|it| it.durable == durable)
        });
    }
    sale.sell(0, 1);
    sale.crash();
    sale.restart_with_every_sale();
}
