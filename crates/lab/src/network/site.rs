//! A thread that lives in a site's namespace, and does there whatever the lab needs done.

use super::namespace;
use anyhow::{Context, Result};
use std::fs::File;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;
use std::{io, thread};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;

type Closure = Box<dyn FnOnce() + Send>;

pub struct Site {
    /// Where the other sites reach this one.
    pub address: IpAddr,
    closures: mpsc::UnboundedSender<Closure>,
}

impl Site {
    pub(super) fn on_loopback() -> Result<Self> {
        let (closures, mut queue) = mpsc::unbounded_channel::<Closure>();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        thread::spawn(move || {
            runtime.block_on(async {
                while let Some(closure) = queue.recv().await {
                    closure();
                }
            });
        });
        Ok(Self { address: Ipv4Addr::LOCALHOST.into(), closures })
    }

    pub(super) fn isolated(index: usize) -> Result<(Self, File)> {
        let site = Self { address: namespace::address(index).into(), ..Self::on_loopback()? };
        let wire = site.inside(move || namespace::enter(index))??;
        Ok((site, wire))
    }

    /// Sockets and processes that `closure` makes belong to the site. The thread lives as long as the site.
    pub fn inside<T: Send + 'static>(&self, closure: impl FnOnce() -> T + Send + 'static) -> Result<T> {
        let (done, result) = std::sync::mpsc::channel();
        self.closures.send(Box::new(move || drop(done.send(closure())))).ok();
        result.recv().context("a site's thread has ended")
    }

    /// Makes a loopback address inside the site reachable from outside, under the same name and past any cut.
    pub fn expose(&self, address: SocketAddr) -> Result<()> {
        let listener = listen(address).with_context(|| format!("listening on {address}"))?;
        listener.set_nonblocking(true)?;
        self.inside(move || {
            let listener = TcpListener::from_std(listener)?;
            tokio::spawn(async move {
                loop {
                    match listener.accept().await {
                        Ok((outside, _)) => drop(tokio::spawn(forward(outside, address))),
                        Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
                    }
                }
            });
            Ok(())
        })?
    }
}

/// The port was tried when it was claimed. A process that another thread is just starting may still hold that socket.
fn listen(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    for _ in 0..100 {
        match std::net::TcpListener::bind(address) {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => {
                thread::sleep(Duration::from_millis(10))
            }
            outcome => return outcome,
        }
    }
    std::net::TcpListener::bind(address)
}

async fn forward(mut outside: TcpStream, address: SocketAddr) -> io::Result<()> {
    let mut inside = TcpStream::connect(address).await?;
    outside.set_nodelay(true)?;
    inside.set_nodelay(true)?;
    tokio::io::copy_bidirectional(&mut outside, &mut inside).await.map(drop)
}
