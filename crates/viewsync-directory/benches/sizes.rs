//! What the record and its controller cost as a fleet grows: `cargo bench -p viewsync-directory`.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::time::Instant;

use viewsync_directory::*;
use viewsync_proto::{Name, Time};

fn name(text: String) -> Name {
    text.parse().unwrap()
}

fn time<T>(what: &str, mut work: impl FnMut() -> T) -> T {
    let mut times = [(); 9].map(|()| {
        let began = Instant::now();
        black_box(work());
        began.elapsed()
    });
    times.sort();
    println!("  {what:44} {:9.2?}, at worst {:9.2?}", times[4], times[8]);
    work()
}

/// One group of five for each five servers.
fn fleet(size: usize) -> Description {
    let servers = Vec::from_iter((0..size).map(|it| name(format!("cache-{it:05}"))));
    let mut fleet = Description::default();
    for (index, server) in servers.iter().enumerate() {
        let at = |port| format!("{server}.fleet.example:{port}");
        let (client, http, rack) =
            (Some(at(6379)), Some(at(9100)), Some(format!("r{}", index / 40)));
        fleet.servers.insert(
            server.clone(),
            ServerEntry { address: at(7001), client, http, rack, cluster: None },
        );
    }
    for (index, roster) in servers.chunks(5).enumerate() {
        let settings = format!("app.prefix = \"event:{index}:\"\n");
        fleet.groups.insert(
            name(format!("event-{index}")),
            GroupEntry { roster: roster.into(), settings, replicas: Some(5) },
        );
    }
    fleet
}

fn measure(size: usize) {
    println!("{size} servers");
    let (files, cluster, now) = (fleet(size), name("c".into()), Time::default());
    let answers = files.servers.keys().map(|it| (it.clone(), Answer::default())).collect();
    let adoption = Adoption { answers, ..Adoption::default() };
    let plan = time("plan the first adoption", || {
        adoption
            .plan_from_files(adoption.next_generation(1), cluster.clone(), &files, &BTreeMap::new())
            .unwrap()
    });
    let blank = LocalCopy::blank(cluster.clone());
    let copy = blank.take(&plan.offer(&Answer::default()), 0).unwrap().unwrap().synced();
    let (mut directory, mut controller) = (Directory::new(plan.record), Controller::new(now));

    let disk = Answer { is_borrowed: false, ..copy.answer() };
    let mut reports = Vec::new();
    for (group, GroupEntry { roster, .. }) in &files.groups {
        let groups = [(
            group.clone(),
            GroupReport { agreed: roster.clone(), is_following: true, ..GroupReport::default() },
        )]
        .into();
        let report = encode(&Report { process: 1, disk, groups, ..Report::default() });
        reports.extend(roster.iter().map(|it| (it, report.clone())));
    }
    let mut hear_everyone = |controller: &mut Controller, directory: &Directory| {
        for (server, report) in &mut reports {
            controller.handle_report(now, directory, server, decode(report).unwrap());
            black_box(encode(&controller.offer(directory, server)));
        }
    };
    time("answer a report from every server", || hear_everyone(&mut controller, &directory));
    time("look for the next step", || controller.poll_entry(now, &directory));
    time("see what is published", || controller.published(&directory));

    let mut crowded = files.clone();
    let mut half = Placement::of(&Description { groups: [].into(), ..files.clone() }, |it| {
        it.ends_with(['0', '2', '4', '6', '8'])
    });
    crowded.groups.iter_mut().for_each(|(name, it)| it.roster = half.place(name, 5));
    time("plan a rebalancing after the fleet has doubled", || {
        Placement::of(&crowded, |_| true).rebalancing(&crowded)
    });
    let mut rebalancing = directory.clone();
    rebalancing.handle_entry(controller.rebalance(now, &directory).unwrap().unwrap());
    time("look for the next step of a rebalancing", || controller.poll_entry(now, &rebalancing));

    let mut edit = Edit { based_on: None, items: files.clone() };
    edit.items.groups.values_mut().next().unwrap().roster.pop();
    let entry = time("check a whole file with one change", || {
        controller.edit(now, &directory, &edit, |_| Ok(())).unwrap().unwrap()
    });
    directory.handle_entry(entry);
    time("offer that to every server", || hear_everyone(&mut controller, &directory));
    let me = files.servers.keys().next().unwrap();
    let offer = controller.offer(&directory, me);
    let stored = time("take it at one server, and encode the copy", || {
        copy.take(&offer, 1).unwrap().unwrap().bytes()
    });
    time("find what that server should run", || {
        directory.record().fleet_for(me).in_place_of(&files, |_| None)
    });
    time("decode the copy", || decode::<LocalCopy>(&stored).unwrap());
    let (report, offer) = (reports[0].1.len(), encode(&offer).len());
    println!("  bytes: a report {report}, that offer {offer}, the copy {}", stored.len());
}

fn main() {
    [5, 600, 6000, MAX_SERVERS].into_iter().for_each(measure);
}
