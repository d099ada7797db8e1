//! How soon events sold again after machines that had lost their power were started.

use super::plan::Plan;

/// A machine, and when it started its servers.
pub type Start = (usize, f64);

/// Starts that are further apart than this belong to different outages.
const APART_S: f64 = 15.0;

/// `sales_s` has the sorted times of each event's sales.
pub fn print(plan: &Plan, mut starts: Vec<Start>, sales_s: &[Vec<f64>]) {
    starts.sort_by(|one, other| one.1.total_cmp(&other.1));
    for outage in starts.chunk_by(|one, next| next.1 - one.1 < APART_S) {
        let (first_s, last_s) = (outage[0].1, outage[outage.len() - 1].1);
        let wait_of = |(event, sales_s): (usize, &Vec<f64>)| {
            let machines = plan.roster_at(event, first_s).iter().map(|it| plan.machine_of(*it));
            Some((wait_s(&Vec::from_iter(machines), outage, sales_s)?, event))
        };
        let mut waits = Vec::from_iter(sales_s.iter().enumerate().filter_map(wait_of));
        waits.sort_by(|one, other| one.0.total_cmp(&other.0));
        let Some(&(most, event)) = waits.last() else { continue };
        println!(
            "{} machines started again from {first_s:.1} to {last_s:.1} s. Each of their {} events \
             sold a median of {:.1} s after its last server, and at most {most:.1} s (event {event})",
            outage.len(),
            waits.len(),
            waits[waits.len() / 2].0,
        );
    }
}

/// From the last start of one of these machines until the next sale, if any of them was started.
fn wait_s(machines: &[usize], starts: &[Start], sales_s: &[f64]) -> Option<f64> {
    let &(_, start_s) = starts.iter().rfind(|start| machines.contains(&start.0))?;
    Some(sales_s.iter().find(|at_s| **at_s > start_s).unwrap_or(&f64::INFINITY) - start_s)
}

#[test]
fn the_wait_runs_from_the_last_of_an_events_own_machines() {
    let starts = [(1, 10.0), (2, 11.0), (3, 12.0)];
    assert_eq!(wait_s(&[1, 2], &starts, &[9.0, 10.5, 13.0, 14.0]), Some(2.0));
    assert_eq!(wait_s(&[3], &starts, &[9.0]), Some(f64::INFINITY));
    assert_eq!(wait_s(&[4], &starts, &[13.0]), None);
}
