//! A TCP proxy that can reset its connections, or hold their bytes back.

use std::net::SocketAddr;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

pub struct Proxy {
    address: SocketAddr,
    cut: watch::Sender<bool>,
    /// Each connection holds a receiver.
    reset: watch::Sender<()>,
}

impl Proxy {
    pub fn to(target: SocketAddr) -> Proxy {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let listener = TcpListener::from_std(listener).unwrap();
        let (cut, reset) = <(watch::Sender<bool>, watch::Sender<()>)>::default();
        let proxy = Proxy {
            address: listener.local_addr().unwrap(),
            cut: cut.clone(),
            reset: reset.clone(),
        };
        tokio::spawn(async move {
            while let Ok((caller, _)) = listener.accept().await {
                tokio::spawn(relay(caller, target, cut.subscribe(), reset.subscribe()));
            }
        });
        proxy
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub fn set_cut(&self, cut: bool) {
        self.cut.send_replace(cut);
    }

    /// Returns how many connections it has reset.
    pub fn reset(&self) -> usize {
        let open = self.reset.receiver_count();
        self.reset.send_replace(());
        open
    }
}

async fn relay(
    mut caller: TcpStream,
    target: SocketAddr,
    cut: watch::Receiver<bool>,
    mut reset: watch::Receiver<()>,
) {
    let Ok(mut callee) = TcpStream::connect(target).await else { return };
    for stream in [&caller, &callee] {
        let _ = stream.set_nodelay(true);
    }
    let ((from_caller, to_caller), (from_callee, to_callee)) = (caller.split(), callee.split());
    tokio::select! {
        _ = copy(from_caller, to_callee, cut.clone()) => {}
        _ = copy(from_callee, to_caller, cut) => {}
        _ = reset.changed() => {
            let _ = (caller.set_zero_linger(), callee.set_zero_linger());
        }
    }
}

async fn copy(
    mut from: ReadHalf<'_>,
    mut to: WriteHalf<'_>,
    mut cut: watch::Receiver<bool>,
) -> Option<()> {
    // An odd size, so that frames are split at odd places.
    let mut buffer = vec![0; 9973];
    loop {
        let read = from.read(&mut buffer).await;
        cut.wait_for(|cut| !cut).await.ok()?;
        to.write_all(&buffer[..read.ok().filter(|&bytes| bytes > 0)?]).await.ok()?;
    }
}
