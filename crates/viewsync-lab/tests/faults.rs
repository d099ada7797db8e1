//! Small scenarios with real processes and real signals. None needs any tool but the lab itself.

use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, SystemTime};

use serde_json::Value;
use tempfile::TempDir;
use viewsync_harness::{Signal, Wait, signal, status_field};

const LAB: &str = env!("CARGO_BIN_EXE_viewsync-lab");

/// A folder with a scenario of one group in it. A busy test machine must evict nobody by itself.
fn scenario(servers: usize, duration_s: u32, faults: &str) -> TempDir {
    let folder = TempDir::new().unwrap();
    let text = format!(
        r#"name = "test"
        warmup_s = 0.5
        duration_s = {duration_s}
        fault = [{faults}]
        settings.evict_after_ms = 2000
        fleet = {{ servers = {servers}, groups = [{{ count = 1, size = {servers} }}], state_kib = 300 }}
        load = {{ rate = 500, payload = [{{ bytes = 64, share = 0.9 }}, {{ bytes = 5600, share = 0.1 }}] }}"#
    );
    std::fs::write(folder.path().join("scenario.toml"), text).unwrap();
    folder
}

fn lab(folder: &TempDir, verb: &str, arguments: &str) -> Command {
    let mut command = Command::new(LAB);
    command.current_dir(folder).args([verb, "scenario.toml"]).args(arguments.split_whitespace());
    command
}

/// Runs the lab, and returns its report after checking what every run must show.
fn report_of(folder: &TempDir, verb: &str, arguments: &str) -> Value {
    let output = lab(folder, verb, arguments).args(["--report", "report.json"]).output().unwrap();
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    println!("{said}");
    assert!(output.status.success());
    let report: Value =
        serde_json::from_slice(&std::fs::read(folder.path().join("report.json")).unwrap()).unwrap();
    assert!(count(&report, "/sends/stable") > 0);
    assert!(count(&report, "/machines") > 1 || count(&report, "/stable_checked") > 0);
    for zero in ["/sends/unanswered", "/views/healthy_evicted", "/views/missing_at_end"] {
        assert_eq!(count(&report, zero), 0, "{zero}");
    }
    report
}

fn count(report: &Value, path: &str) -> u64 {
    report.pointer(path).and_then(Value::as_u64).unwrap()
}

fn due(report: &Value) -> u64 {
    count(report, "/sends/offered") + count(report, "/sends/at_faulted")
}

#[test]
fn a_second_crash_lands_inside_the_flush_and_every_send_is_counted() {
    let faults = r#"
        { at_s = 1, do = "kill", group = 0, pick = "busiest", for_s = 2, disk = "empty" },
        { at_s = 1, do = "kill", group = 0, pick = "coordinator", when = "flush", for_s = 2, disk = "old" },"#;
    let folder = scenario(5, 5, faults);
    let report = report_of(&folder, "run", "--html page.html");
    assert_eq!(report["faults"][1]["in_flush"], true);
    assert!(count(&report, "/sends/at_faulted") > 0 && count(&report, "/views/installed") >= 2);
    assert!(std::fs::read_to_string(folder.path().join("page.html")).unwrap().contains("<svg"));
    assert_eq!(due(&report), due(&report_of(&folder, "run", "--set fault=[]")));
}

#[test]
fn a_pause_shows_in_the_latency_of_the_others() {
    let folder = scenario(3, 6, r#"{ at_s = 0.5, do = "pause", group = 0, for_s = 4 }"#);
    let report = report_of(&folder, "run", "--tls");
    assert!(report["stable_ms"]["p99"].as_f64().unwrap() > 1000.0);
    assert!(report["longest_stall_ms"].as_f64().unwrap() > 1000.0);
    assert!(count(&report, "/views/installed") >= 1);
}

#[test]
fn sends_that_were_due_at_a_paused_server_are_not_timed_to_delivery() {
    // It is not evicted, so it makes those sends as it wakes, up to a second late. They are most of
    // that second's, and a sixth of the run's.
    let fault = r#"{ at_s = 1, do = "pause", group = 0, pick = "busiest", for_s = 1 }"#;
    let arguments = "--set load.sender_skew=2 --set settings.evict_after_ms=4000";
    let report = report_of(&scenario(3, 4, fault), "run", arguments);
    assert!(count(&report, "/sends/at_faulted") > 200 && count(&report, "/views/installed") == 0);
    assert!(report["stable_ms"]["p99"].as_f64().unwrap() > 600.0);
    assert!(report["deliver_ms"]["p99"].as_f64().unwrap() < 600.0);
}

#[test]
fn a_server_leaves_and_another_is_slow_with_safe_delivery() {
    let faults = r#"{ at_s = 0.5, do = "stop", for_s = 1 },
        { at_s = 3, do = "slow", group = 0, deliveries_per_s = 100, for_s = 1 },"#;
    let report = report_of(&scenario(5, 5, faults), "run", "--set fleet.groups.0.delivery=safe");
    assert!(report["faults"][1]["stall_ms"].is_number());
    assert!(report["stable_ms"]["max"].as_f64().unwrap() > 300.0);
}

#[test]
fn an_application_that_blocks_its_thread_is_evicted_and_the_others_go_on() {
    // It would never catch up, and the fault is never undone: only an eviction ends the wait.
    let fault = r#"{ at_s = 0.5, do = "slow", group = 0, deliveries_per_s = 60, blocking = true }"#;
    let report = report_of(&scenario(3, 10, fault), "run", "--set load.sender_skew=8");
    assert!(report["faults"][0]["recovery_ms"].is_number(), "it was never evicted");
    assert_eq!(count(&report, "/sends/stable"), count(&report, "/sends/offered"));
}

#[test]
fn a_run_that_ends_with_a_backlog_is_not_judged() {
    // At 20 deliveries a second, the backlog outlasts the run on any machine.
    let fault = r#"{ at_s = 0, do = "slow", group = 0, deliveries_per_s = 20 }"#;
    let (folder, patient) = (scenario(3, 2, fault), "--set settings.evict_after_ms=60000");
    let output = lab(&folder, "run", patient).output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(said.contains("COULD NOT BE JUDGED") && output.status.code() == Some(2), "{said}");
}

#[test]
fn a_lost_majority_refuses_sends_and_then_recovers() {
    let folder = scenario(3, 6, r#"{ at_s = 0.5, do = "kill", count = 2, for_s = 4 }"#);
    let report = report_of(&folder, "run", "");
    assert!(count(&report, "/sends/refused") > 0 && report["all_sends_ms"]["p999"].is_null());
}

#[test]
fn a_closed_loop_drains() {
    report_of(&scenario(3, 1, ""), "run", "--set load.rate=max");
}

fn wait_for(what: &str, mut holds: impl FnMut() -> bool) {
    let wait = Wait { limit: Duration::from_secs(60), pause: Duration::from_millis(20) };
    wait.until(what, || holds().then_some(()));
}

fn children_of(lab: &Child) -> Vec<u32> {
    let is_child = |pid: &u32| status_field(*pid, "PPid") == Some(lab.id().to_string());
    let names = Path::new("/proc").read_dir().unwrap().flatten().map(|entry| entry.file_name());
    names.filter_map(|name| name.to_str()?.parse().ok()).filter(is_child).collect()
}

fn is_paused(pid: &u32) -> bool {
    status_field(*pid, "State").is_some_and(|state| state.starts_with('T'))
}

#[test]
fn no_server_outlives_a_killed_lab_even_if_paused() {
    let folder = scenario(3, 60, r#"{ at_s = 0, do = "pause" }"#);
    let mut command = lab(&folder, "run", "--keep records");
    let mut lab = command.stdout(Stdio::null()).spawn().unwrap();
    wait_for("the pause", || children_of(&lab).iter().any(is_paused));
    let servers = children_of(&lab);
    lab.kill().unwrap();
    lab.wait().unwrap();
    wait_for("the servers to end", || {
        servers
            .iter()
            .all(|&pid| status_field(pid, "State").is_none_or(|state| state.starts_with('Z')))
    });
}

#[test]
fn a_crash_that_no_fault_caused_fails_the_run() {
    let folder = scenario(5, 3, r#"{ at_s = 0, do = "pause" }"#);
    let lab = lab(&folder, "run", "").stdout(Stdio::piped()).spawn().unwrap();
    wait_for("the pause", || children_of(&lab).iter().any(is_paused));
    let victim = children_of(&lab).into_iter().find(|pid| !is_paused(pid)).unwrap();
    signal(victim, Signal::KILL).unwrap();
    let output = lab.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stdout).contains("no-crash"));
}

/// Hosts in a block that no other test uses, and a port that is free on them.
fn loopback_machines(block: u8, count: u8) -> (Vec<String>, u16) {
    let host = |machine| format!("127.{block}.{}.{machine}", std::process::id() % 250);
    let port = std::net::TcpListener::bind("0.0.0.0:0").unwrap().local_addr().unwrap().port();
    ((1..=count).map(host).collect(), port)
}

fn start_share(folder: &TempDir, hosts: &[String], port: u16, start: f64, index: usize) -> Child {
    let place = format!("--hosts {} --index {index} --base-port {port}", hosts.join(","));
    let arguments = format!("{place} --start {start} --keep records --out parts/{index}");
    lab(folder, "share", &arguments).spawn().unwrap()
}

fn now() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64()
}

#[test]
fn machines_merge_and_one_takes_up_its_share_after_a_power_loss() {
    let folder =
        scenario(5, 8, r#"{ at_s = 1, do = "kill", group = 0, pick = "busiest", for_s = 1 }"#);
    let (hosts, port) = loopback_machines(9, 5);
    let start = now() + 5.0;
    let share = |index| start_share(&folder, &hosts, port, start, index);
    let mut machines: Vec<Child> = (0..5).map(share).collect();
    wait_for("the time of the power loss", || now() > start + 4.5);
    let at = now();
    machines[3].kill().unwrap();
    machines[3].wait().unwrap();
    wait_for("the power to return", || now() > at + 1.0);
    machines[3] = share(3);
    assert!(machines.iter_mut().all(|machine| machine.wait().unwrap().success()));

    assert_eq!(lab(&folder, "merge", "parts").output().unwrap().status.code(), Some(1));
    let outage = format!("[[fault]]\ndo = \"power_loss\"\nmachines = [3]\nat = {at}\n");
    std::fs::write(folder.path().join("outside.toml"), outage).unwrap();
    let report = report_of(&folder, "merge", "parts --faults outside.toml");
    assert_eq!((count(&report, "/machines"), report["faults"].as_array().unwrap().len()), (5, 2));
    assert!(report["outages"][0]["kept_majority"][0]["new_view_ms"].is_number());
    assert_eq!(due(&report), due(&report_of(&folder, "run", "--set fault=[]")));
}

#[test]
fn paths_waits_for_a_late_machine_and_names_a_missing_one_only_where_it_is_needed() {
    // Two groups of three, on six machines.
    let folder = scenario(6, 1, "");
    let (hosts, port) = loopback_machines(8, 6);
    let start = now();
    let paths = |index: usize| {
        let groups = "--set fleet.groups.0.count=2 --set fleet.groups.0.size=3";
        let place = format!("--hosts {} --index {index} --port {port}", hosts.join(","));
        let arguments = format!("{groups} {place} --start {start} --for-s 6");
        lab(&folder, "paths", &arguments).stdout(Stdio::piped()).spawn().unwrap()
    };
    let mut machines: Vec<Child> = (0..4).map(paths).collect();
    wait_for("the first dials to fail", || now() > start + 2.5);
    machines.push(paths(4));
    let mut failed = 0;
    for output in machines.into_iter().map(|machine| machine.wait_with_output().unwrap()) {
        let said = String::from_utf8(output.stdout).unwrap();
        assert!(said.contains(" ms ~"), "{said}");
        if output.status.success() {
            assert!(said.starts_with("2/2 ") && said.len() < 24, "{said}");
        } else {
            assert!(said.starts_with("1/2 ") && said.ends_with(&format!("dead: {}\n", hosts[5])));
            failed += 1;
        }
    }
    assert_eq!(failed, 2);
}

#[test]
fn on_many_machines_each_coordinator_in_turn_is_the_one_that_is_hit() {
    let folder = scenario(
        7,
        3,
        r#"{ at_s = 0.5, every_s = 1.5, do = "kill", group = 0, pick = "coordinator" }"#,
    );
    let (hosts, port) = loopback_machines(7, 7);
    let start = now() + 5.0;
    let share = |index| start_share(&folder, &hosts, port, start, index);
    let mut machines: Vec<Child> = (0..7).map(share).collect();
    assert!(machines.iter_mut().all(|machine| machine.wait().unwrap().success()));
    let report = report_of(&folder, "merge", "parts");
    let victims = |report: &Value| [0, 1].map(|fault| report["faults"][fault]["servers"].clone());
    assert_eq!(victims(&report), victims(&report_of(&folder, "run", "")));
}
