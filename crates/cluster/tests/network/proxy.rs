//! A TCP proxy that can stop forwarding in one direction, or delay it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

#[derive(Clone, Copy, Debug, Default)]
pub struct Conditions {
    /// Index 0 is from the dialer to the target, and index 1 is back. A blocked direction also hides a close.
    pub is_blocked: [bool; 2],
    pub delay: Duration,
    /// By direction: the time to forward one byte.
    pub byte_durations: [Duration; 2],
}

pub struct Proxy {
    pub address: SocketAddr,
    pub conditions: watch::Sender<Conditions>,
    pub forwarded_byte_count: Arc<AtomicUsize>,
}

impl Proxy {
    pub async fn start(target: SocketAddr) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (conditions, receiver) = watch::channel(Conditions::default());
        let proxy = Self { address: listener.local_addr().unwrap(), conditions, forwarded_byte_count: Arc::default() };
        let byte_count = Arc::clone(&proxy.forwarded_byte_count);
        tokio::spawn(async move {
            while let Ok((dialer, _)) = listener.accept().await {
                let Ok(acceptor) = TcpStream::connect(target).await else { continue };
                [&dialer, &acceptor].iter().for_each(|stream| stream.set_nodelay(true).unwrap());
                let ((dialer_reader, dialer_writer), (acceptor_reader, acceptor_writer)) =
                    (dialer.into_split(), acceptor.into_split());
                tokio::spawn(forward_bytes(
                    dialer_reader,
                    acceptor_writer,
                    0,
                    receiver.clone(),
                    Arc::clone(&byte_count),
                ));
                tokio::spawn(forward_bytes(
                    acceptor_reader,
                    dialer_writer,
                    1,
                    receiver.clone(),
                    Arc::clone(&byte_count),
                ));
            }
        });
        proxy
    }

    pub fn set_blocked(&self, is_blocked: [bool; 2]) {
        self.conditions.send_modify(|conditions| conditions.is_blocked = is_blocked);
    }
}

async fn forward_bytes(
    mut reader: OwnedReadHalf,
    mut writer: OwnedWriteHalf,
    direction: usize,
    mut conditions: watch::Receiver<Conditions>,
    forwarded_byte_count: Arc<AtomicUsize>,
) {
    let mut buffer = vec![0; 1 << 16];
    loop {
        let byte_count = reader.read(&mut buffer).await.unwrap_or(0);
        let unblocked = conditions.wait_for(|conditions| !conditions.is_blocked[direction]).await;
        let get_delay =
            |conditions: &Conditions| conditions.delay + conditions.byte_durations[direction] * byte_count as u32;
        let Ok(delay) = unblocked.map(|conditions| get_delay(&conditions)) else { return };
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        if byte_count == 0 || writer.write_all(&buffer[..byte_count]).await.is_err() {
            return;
        }
        forwarded_byte_count.fetch_add(byte_count, Ordering::Relaxed);
    }
}
