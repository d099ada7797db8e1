//! No client's request takes more of a server's memory or time than the manual says.

use crate::fleet::{Client, Fleet};

fn send(client: &mut Client, line: &str) {
    let command = redis::Cmd::new().arg(Vec::from_iter(line.split(' '))).get_packed_command();
    client.0.send_packed_command(&command).unwrap();
}

#[test]
fn the_copies_of_a_command_for_every_group_wait_for_room() {
    let groups =
        (0..30).map(|it| format!("groups.g{it} = {{ roster = ['s0'], durable = false }}\n"));
    let fleet = Fleet::start(2, &String::from_iter(groups));
    fleet.until_ready([0]);
    let mut clients = Vec::from_iter((0..120).map(|_| fleet.client(1)));
    clients[0].transcript("DBSIZE => :0");
    let script = format!("SCRIPT LOAD return(1)--{}", "x".repeat(200_000));
    clients.iter_mut().for_each(|it| send(it, &script));
    let replies = Vec::from_iter(clients.iter_mut().map(Client::hear));
    assert!(replies.iter().all(|it| it.len() == 40 || it.starts_with("BUSY")), "{replies:?}");
    assert!(fleet.peak_memory_mib(1) < 400, "{} MiB", fleet.peak_memory_mib(1));
    let digest = replies.iter().find(|it| it.len() == 40).unwrap();
    clients[0].transcript(&format!("EVALSHA {digest} 0 => :1 \n SCRIPT KILL => NOTBUSY..."));
}

#[test]
fn news_that_is_too_large_to_send_is_a_gap_and_later_news_arrives() {
    let fleet = Fleet::start(2, "groups.g.roster = ['s0']");
    fleet.until([0], "state=serving");
    let (mut writer, mut tracker, mut events) = (fleet.client(0), fleet.client(1), fleet.client(1));
    let id = tracker.say("CLIENT ID");
    tracker.transcript(&format!("CLIENT TRACKING ON BCAST REDIRECT {} => OK", &id[1..]));
    tracker.say("SUBSCRIBE __redis__:invalidate");
    events.say("PSUBSCRIBE __keyevent@0__:*");
    let pairs = (0..1200).map(|it| format!(" {it:08000} v"));
    assert_eq!(writer.say(&format!("MSETEX 1200{} EX 600", String::from_iter(pairs))), ":1");
    assert_eq!(tracker.hear(), "message,__redis__:invalidate,nil");
    writer.transcript("SET seat ann => OK");
    assert!(tracker.hear() == "message,__redis__:invalidate,seat");
}
