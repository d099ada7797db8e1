//! What is compared with Redis: an owner's engine with a replica's, or a running cache.

use std::io::{BufReader, Read, Write};
use std::net::TcpStream;

use viewsync_engine::{Context, Protocol, Version};

use super::now_ms;
use crate::support::Member;
use crate::support::generator::Words;
use crate::support::resp::Resp;

pub trait Subject {
    fn ask(&mut self, words: &[impl AsRef<[u8]>]) -> Resp;

    fn speak(&mut self, protocol: Protocol) {
        self.ask(&["HELLO", if protocol == Protocol::Resp2 { "2" } else { "3" }]);
    }

    fn watch(&mut self, key: &[u8]) {
        assert_eq!(self.ask(&[b"WATCH", key]).text, b"OK");
    }

    fn transact(&mut self, commands: &[Words]) -> Resp {
        assert_eq!(self.ask(&["MULTI"]).text, b"OK");
        for command in commands {
            assert_eq!(self.ask(command).text, b"QUEUED");
        }
        self.ask(&["EXEC"])
    }

    /// Is called between steps, and after a wait.
    fn move_on(&mut self) {}

    fn check_copies(&mut self) {}
}

pub struct Connection<S>(pub BufReader<S>);

impl<S: Read + Write> Subject for Connection<S> {
    fn ask(&mut self, words: &[impl AsRef<[u8]>]) -> Resp {
        let mut request = format!("*{}\r\n", words.len()).into_bytes();
        for word in words.iter().map(AsRef::as_ref) {
            request.extend([format!("${}\r\n", word.len()).as_bytes(), word, b"\r\n"].concat());
        }
        self.0.get_mut().write_all(&request).unwrap();
        Resp::read(&mut self.0)
    }
}

/// Each step goes through another of its servers.
pub struct Cache(Vec<Connection<TcpStream>>);

impl Cache {
    pub fn on_ports(ports: &str) -> Cache {
        let connect = |port| TcpStream::connect(format!("127.0.0.1:{port}")).unwrap();
        Cache(ports.split(' ').map(|port| Connection(BufReader::new(connect(port)))).collect())
    }
}

impl Subject for Cache {
    fn ask(&mut self, words: &[impl AsRef<[u8]>]) -> Resp {
        self.0[0].ask(words)
    }

    fn speak(&mut self, protocol: Protocol) {
        self.0.iter_mut().for_each(|server| server.speak(protocol));
    }

    fn move_on(&mut self) {
        self.0.rotate_left(1);
    }
}

pub struct Engines {
    owner: Member,
    replica: Member,
    watched: Vec<(Vec<u8>, Version)>,
}

impl Engines {
    pub fn new() -> Engines {
        Engines { owner: Member::new(), replica: Member::new(), watched: Vec::new() }
    }

    fn replicate(&mut self) {
        if self.owner.engine.unsealed_bytes() > 0 {
            self.replica.engine.apply(&self.owner.decide()).unwrap();
            drop((self.owner.engine.take_garbage(), self.replica.engine.take_garbage()));
        }
    }
}

impl Subject for Engines {
    fn ask(&mut self, words: &[impl AsRef<[u8]>]) -> Resp {
        match (self.owner.ask(words), self.owner.context.protocol) {
            (reply, _) if reply.kind != b'+' || !reply.text.starts_with(b"WAIT") => reply,
            (_, Protocol::Resp2) => Resp::whole(b"*-1\r\n"),
            (_, Protocol::Resp3) => Resp::whole(b"_\r\n"),
        }
    }

    fn speak(&mut self, protocol: Protocol) {
        self.owner.context.protocol = protocol;
    }

    fn watch(&mut self, key: &[u8]) {
        let version = self.owner.engine.watch(&self.owner.context, &[key]).unwrap();
        self.watched.push((key.into(), version));
    }

    fn transact(&mut self, commands: &[Words]) -> Resp {
        let watched = std::mem::take(&mut self.watched);
        Resp::whole(self.owner.engine.transact(&self.owner.context, &watched, commands))
    }

    fn move_on(&mut self) {
        self.replicate();
        self.owner.context =
            Context { protocol: self.owner.context.protocol, seed: 0, ..Context::at(now_ms()) };
    }

    fn check_copies(&mut self) {
        self.replicate();
        assert_eq!(self.replica.contents(), self.owner.contents());
        self.replica = Member::loaded(self.replica.engine.snapshot());
        assert_eq!(self.replica.contents(), self.owner.contents());
    }
}
