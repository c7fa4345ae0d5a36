//! A TCP option for which `rustix` and `socket2` have no function.

use std::os::fd::AsFd;

/// By default, Linux retransmits after 200, 600 and 1,400 ms, so three losses of one segment look like a dead peer.
/// This makes it retransmit about every 50 ms, or every 200 ms before Linux 6.15. With fewer than 4 segments in flight, that
/// doubles only after six attempts, except under BBR. With more, as in prefill, it doubles from the first.
/// This has no effect on other systems.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub fn shorten_retransmission_timeout(socket: &impl AsFd) {
    #[cfg(target_os = "linux")]
    {
        const TCP_RTO_MIN_US: libc::c_int = 45;
        // Above the 40 ms by which a peer can delay its acknowledgement.
        const TIMEOUT_US: libc::c_int = 50_000;
        let (descriptor, size) =
            (std::os::fd::AsRawFd::as_raw_fd(&socket.as_fd()), size_of::<libc::c_int>() as libc::socklen_t);
        for (option, value) in [(TCP_RTO_MIN_US, TIMEOUT_US), (libc::TCP_THIN_LINEAR_TIMEOUTS, 1)] {
            // SAFETY: the descriptor is open, and the kernel reads `size` bytes of `value`.
            unsafe { libc::setsockopt(descriptor, libc::IPPROTO_TCP, option, (&raw const value).cast(), size) };
        }
    }
}

/// Returns how many segments were sent again, less those that the peer had already received. It is 0 except on Linux.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub fn count_retransmissions(socket: &impl AsFd) -> u32 {
    #[cfg(target_os = "linux")]
    {
        let (descriptor, mut size) =
            (std::os::fd::AsRawFd::as_raw_fd(&socket.as_fd()), size_of::<libc::tcp_info>() as libc::socklen_t);
        // SAFETY: all zeros is a valid `tcp_info`, the descriptor is open, and the kernel writes at most `size` bytes.
        let info = unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            libc::getsockopt(descriptor, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &raw mut size);
            info
        };
        info.tcpi_total_retrans.saturating_sub(info.tcpi_dsack_dups)
    }
    #[cfg(not(target_os = "linux"))]
    0
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::AsRawFd;

    use super::*;

    fn read_retransmission_timeout_us(stream: &TcpStream) -> u32 {
        let mut size = size_of::<libc::tcp_info>() as libc::socklen_t;
        // SAFETY: `tcp_info` has only integers, and the kernel writes at most `size` bytes.
        unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            libc::getsockopt(stream.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut size);
            info.tcpi_rto
        }
    }

    #[test]
    fn three_retransmissions_take_less_than_a_second_where_the_kernel_permits() {
        let release = std::fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
        if release.split(['.', '-']).map_while(|number| number.parse::<u32>().ok()).lt([6, 15]) {
            return println!("skipped on Linux {release}");
        }
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut server = listener.accept().unwrap().0;
        shorten_retransmission_timeout(&server);
        // On an established connection, the timeout converges with each round trip.
        for _ in 0..30 {
            server.write_all(&[0]).and_then(|()| client.read_exact(&mut [0])).unwrap();
            client.write_all(&[0]).and_then(|()| server.read_exact(&mut [0])).unwrap();
        }
        assert!(read_retransmission_timeout_us(&server) * (1 + 2 + 4) < 1_000_000);
    }
}
