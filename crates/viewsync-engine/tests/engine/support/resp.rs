//! Replies, with every distinction that the wire makes.

use std::fmt;
use std::io::BufRead;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Resp {
    pub kind: u8,
    pub is_null: bool,
    pub text: Vec<u8>,
    pub items: Vec<Resp>,
}

impl Resp {
    pub fn whole(mut bytes: &[u8]) -> Resp {
        let reply = Resp::read(&mut bytes);
        assert!(bytes.is_empty(), "{reply} is followed by {}", bytes.escape_ascii());
        reply
    }

    pub fn read(input: &mut impl BufRead) -> Resp {
        let mut line = Vec::new();
        input.read_until(b'\n', &mut line).unwrap();
        let (&kind, body) = line.strip_suffix(b"\r\n").unwrap().split_first().unwrap();
        let len = || str::from_utf8(body).unwrap().parse::<usize>().unwrap();
        let mut reply = Resp { kind, is_null: kind == b'_', text: Vec::new(), items: Vec::new() };
        match kind {
            b'$' | b'*' if body == b"-1" => reply.is_null = true,
            b'$' => {
                reply.text.resize(len() + 2, 0);
                input.read_exact(&mut reply.text).unwrap();
                assert_eq!(reply.text.split_off(len()), b"\r\n");
            }
            b'*' | b'~' => reply.items = (0..len()).map(|_| Resp::read(input)).collect(),
            b'%' => reply.items = (0..2 * len()).map(|_| Resp::read(input)).collect(),
            _ => reply.text = body.into(),
        }
        reply
    }

    pub fn integer(&self) -> Option<i64> {
        (self.kind == b':').then(|| self.to_string().parse().unwrap())
    }

    /// Less these fields and their values, at any depth.
    pub fn without(mut self, fields: &[&str]) -> Resp {
        let is_named = |it: &Resp| fields.iter().any(|field| field.as_bytes() == it.text);
        while let Some(at) = self.items.iter().position(is_named) {
            self.items.drain(at..at + 2);
        }
        Resp { items: self.items.into_iter().map(|it| it.without(fields)).collect(), ..self }
    }

    /// Less the time of each pending entry, which comes between its ID and its count of deliveries.
    pub fn timeless(mut self) -> Resp {
        if let [id, .., time, count] = &mut self.items[..]
            && (id.kind, time.kind, count.kind) == (b'$', b':', b':')
        {
            time.text.clear();
        }
        Resp { items: self.items.into_iter().map(Resp::timeless).collect(), ..self }
    }

    /// With its items sorted, in groups of this many.
    pub fn sorted(self, group: usize) -> Resp {
        let mut groups = Vec::from_iter(self.items.chunks(group));
        groups.sort();
        Resp { items: groups.concat(), ..self }
    }
}

impl fmt::Display for Resp {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self.kind {
            _ if self.is_null => write!(out, "nil"),
            b'*' | b'~' | b'%' => write!(
                out,
                "[{}]",
                Vec::from_iter(self.items.iter().map(Resp::to_string)).join(" ")
            ),
            _ => write!(out, "{}", String::from_utf8_lossy(&self.text)),
        }
    }
}

impl fmt::Debug for Resp {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let null = if self.is_null { "nil" } else { "" };
        write!(out, "{}{null}{}", char::from(self.kind), self.text.escape_ascii())?;
        if self.items.is_empty() { Ok(()) } else { write!(out, "{:?}", self.items) }
    }
}
