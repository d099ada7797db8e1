//! The target that plays a client's whole side of a connection.

use bytes::BytesMut;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use viewsync_resp::{Command, CommandSpec, Limits, Listener, Reply, Security, Session, Value};

const MAX_BYTES: usize = 2000;
const TOKEN: &str = "sesame";

/// Whatever a client sends, it gets whole replies, and reaches no command without the token.
pub fn client(wire: &[u8]) {
    // Inline commands can spell the token with escapes and quotes.
    let knows_token = wire.windows(TOKEN.len()).any(|word| word == TOKEN.as_bytes())
        || wire.contains(&b'\\')
        || (1..TOKEN.len()).any(|at| {
            let quoted = ['"', '\''].map(|it| format!("{}{it}{}{it}", &TOKEN[..at], &TOKEN[at..]));
            wire.windows(TOKEN.len() + 2).any(|word| quoted.iter().any(|it| word == it.as_bytes()))
        });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let mut replies = runtime.block_on(converse(wire));
    while !replies.is_empty() {
        let reply = Value::parse(&mut replies, usize::MAX).unwrap().expect("half a reply");
        assert!(knows_token || reply != Value::simple("CALLED"));
    }
}

struct Guarded;

impl Session for Guarded {
    const COMMANDS: &[CommandSpec] = &[CommandSpec::new("call", -1, "", "")];

    async fn call(&mut self, _: Command) -> Reply {
        Reply::later(async { Value::simple("CALLED") })
    }
}

async fn converse(wire: &[u8]) -> BytesMut {
    let path = std::env::temp_dir().join(format!("viewsync-fuzz-{}", std::process::id()));
    let security = Security { tokens: vec![TOKEN.into()], ..Security::default() };
    let limits = Limits { command_bytes: MAX_BYTES, ..Limits::default() };
    let mut listener = Listener::new(limits, security);
    listener.bind_unix(&path).unwrap();
    let client = async {
        let (mut socket, mut replies) = (UnixStream::connect(&path).await.unwrap(), Vec::new());
        socket.write_all(wire).await.unwrap();
        socket.shutdown().await.unwrap();
        socket.read_to_end(&mut replies).await.unwrap();
        replies[..].into()
    };
    tokio::select! {
        replies = client => replies,
        () = listener.serve(|| Guarded) => unreachable!(),
    }
}
