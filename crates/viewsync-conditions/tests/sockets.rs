//! Real sockets through the emulator. It is one test, because it moves the process into a private network.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, SocketAddrV4, TcpListener, TcpStream, UdpSocket};
use std::time::{Duration, Instant};

use nix::sys::socket::{setsockopt, sockopt};
use viewsync_conditions::{Addressing, Conditions, Loss, Rig, address_of};
use viewsync_harness::network::{bring_up_loopback, enter_namespaces};

const FIRST_PORT: u16 = 10_000;
const LINKS: &str = "links = [
    { between = 's0:s1', rtt_ms = 30 },
    { between = 's0:s2', rtt_ms = 2, loss_percent = 1, mbit = 40 },
]";

#[test]
fn packets_are_delayed_limited_and_lost_one_by_one() {
    enter_namespaces(&["--map-root-user", "--net"]).unwrap();
    bring_up_loopback().unwrap();
    let network = Some(toml::from_str(LINKS).unwrap());
    let conditions = Conditions { servers: 5, zones: 3, network, ..Conditions::default() };
    let rig = Rig::start(conditions, Addressing::ByPort(FIRST_PORT)).unwrap();

    let listener = TcpListener::bind(own(1)).unwrap();
    let began = Instant::now();
    TcpStream::connect(dialled(0, 1)).unwrap();
    assert!(began.elapsed() >= Duration::from_millis(30));
    drop(listener);

    assert!(time_to_stream(2, 5_000_000) >= Duration::from_secs(1));

    rig.set_loss(3, Loss { outgoing: 20.0, incoming: 0.0 });
    assert_eq!(datagrams_that_arrive(4, 3, 1_000, None), 1_000);
    assert!((740..860).contains(&datagrams_that_arrive(3, 4, 1_000, None)));
    // Each of a datagram's three fragments can be lost.
    assert!((440..580).contains(&datagrams_that_arrive(3, 4, 4_000, None)));
    // So can each of the four datagrams in one write.
    assert!((3_080..3_320).contains(&datagrams_that_arrive(3, 4, 4_000, Some(1_000))));
    rig.figures().unwrap();
}

fn own(server: u16) -> SocketAddrV4 {
    SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, FIRST_PORT + server)
}

fn dialled(from: u16, to: u16) -> SocketAddrV4 {
    SocketAddrV4::new(address_of(from.into()), FIRST_PORT + to)
}

fn random(bytes: usize) -> Vec<u8> {
    let mut random = vec![0; bytes];
    fastrand::Rng::with_seed(1).fill(&mut random);
    random
}

fn time_to_stream(to: u16, bytes: usize) -> Duration {
    let (sent, mut received) = (random(bytes), Vec::new());
    let (listener, began) = (TcpListener::bind(own(to)).unwrap(), Instant::now());
    std::thread::scope(|scope| {
        scope.spawn(|| TcpStream::connect(dialled(0, to)).unwrap().write_all(&sent).unwrap());
        listener.accept().unwrap().0.read_to_end(&mut received).unwrap();
    });
    assert!(received == sent);
    began.elapsed()
}

/// Of a thousand writes, which the kernel may be asked to cut into segments.
fn datagrams_that_arrive(from: u16, to: u16, bytes: usize, segment: Option<usize>) -> usize {
    let [sender, receiver] = [from, to].map(|it| UdpSocket::bind(own(it)).unwrap());
    setsockopt(&sender, sockopt::UdpGsoSegment, &(segment.unwrap_or(0) as i32)).unwrap();
    receiver.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
    let (sent, mut buffer, mut count) = (random(bytes), vec![0; bytes], 0);
    for round in 0..100u8 {
        for _ in 0..10 {
            sender.send_to(&sent, dialled(from, to)).unwrap();
        }
        // A path keeps its order, so nothing is still to come once one of these has arrived.
        for _ in 0..15 {
            sender.send_to(&[round], dialled(from, to)).unwrap();
        }
        loop {
            let size = receiver.recv(&mut buffer).unwrap();
            match buffer[..size] {
                [mark] if mark == round => break,
                [_] => {}
                ref datagram => {
                    assert!(sent.chunks(segment.unwrap_or(bytes)).any(|it| it == datagram));
                    count += 1;
                }
            }
        }
    }
    count
}
