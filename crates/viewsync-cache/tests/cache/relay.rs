//! Stands between a server and the peers that call it, and breaks those connections.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Condvar, Mutex};
use std::time::Duration;

#[derive(Clone, Copy, PartialEq)]
pub enum State {
    Open,
    /// Bytes wait, as they do while TCP backs off after a cut.
    Frozen,
    /// The server's machine has lost power: the connection looks open until it is written to.
    Stale,
    Reset,
    /// Bytes take a quarter of a second each way, as they do to a server that is overloaded.
    Slow,
    /// They take 140 ms, which is slow but is not overload.
    Sluggish,
}

struct Connection {
    peer: TcpStream,
    server: TcpStream,
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Clone, Default)]
pub struct Relay(Arc<Mutex<Vec<Arc<Connection>>>>);

impl Relay {
    pub fn start(port: u16, server_port: u16) -> Relay {
        let (listener, relay) = (TcpListener::bind(("127.0.0.1", port)).unwrap(), Relay::default());
        let connections = relay.0.clone();
        std::thread::spawn(move || {
            for peer in listener.incoming().flatten() {
                let Ok(server) = TcpStream::connect(("127.0.0.1", server_port)) else { continue };
                let (state, changed) = (Mutex::new(State::Open), Condvar::new());
                let connection = Arc::new(Connection { peer, server, state, changed });
                connections.lock().unwrap().push(connection.clone());
                let back = connection.clone();
                std::thread::spawn(move || connection.pump(&connection.peer, &connection.server));
                std::thread::spawn(move || back.pump(&back.server, &back.peer));
            }
        });
        relay
    }

    /// Applies to the connections that there are now, and not to later ones.
    pub fn set(&self, state: State) {
        self.0.lock().unwrap().retain(|connection| {
            *connection.state.lock().unwrap() = state;
            connection.changed.notify_all();
            if state == State::Reset {
                connection.close();
            }
            state != State::Reset
        });
    }
}

impl Connection {
    fn pump(&self, mut from: &TcpStream, mut to: &TcpStream) {
        let _ = to.set_nodelay(true);
        let mut buffer = vec![0; 64 << 10];
        loop {
            let bytes = from.read(&mut buffer).unwrap_or(0);
            let state = self.state.lock().unwrap();
            let state = *self.changed.wait_while(state, |state| *state == State::Frozen).unwrap();
            match state {
                State::Slow => std::thread::sleep(Duration::from_millis(250)),
                State::Sluggish => std::thread::sleep(Duration::from_millis(140)),
                _ => {}
            }
            let is_open = matches!(state, State::Open | State::Slow | State::Sluggish);
            match state {
                State::Stale if bytes == 0 => return,
                _ if is_open && bytes == 0 => {
                    return drop(to.shutdown(Shutdown::Write));
                }
                _ if is_open && to.write_all(&buffer[..bytes]).is_ok() => {}
                _ => return self.close(),
            }
        }
    }

    fn close(&self) {
        let _ = (self.peer.shutdown(Shutdown::Both), self.server.shutdown(Shutdown::Both));
    }
}
