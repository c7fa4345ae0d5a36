//! Finds the network interface that joins two IPv4 addresses. It uses `ioctl`, because the systemd unit forbids netlink.

use std::io;
use std::net::Ipv4Addr;
use std::os::fd::{AsRawFd, BorrowedFd};

/// One address of an interface. `address` and `netmask` are in host byte order.
struct InterfaceAddress {
    name: Vec<u8>,
    address: u32,
    netmask: u32,
}

/// Returns the name of the interface that has `source`, if its subnet is the most specific one that contains `destination`.
/// Otherwise only the routing table knows the path. `socket` is any IPv4 socket.
pub fn find_direct_interface(
    socket: BorrowedFd<'_>,
    source: Ipv4Addr,
    destination: Ipv4Addr,
) -> io::Result<Option<Vec<u8>>> {
    Ok(select_interface(&list_addresses(socket)?, source.to_bits(), destination.to_bits()).map(Vec::from))
}

fn select_interface(addresses: &[InterfaceAddress], source: u32, destination: u32) -> Option<&[u8]> {
    let mut subnets = addresses.iter().filter(|entry| (entry.address ^ destination) & entry.netmask == 0);
    let own = subnets.clone().find(|entry| entry.address == source)?;
    let has_other_path =
        subnets.any(|entry| entry.address == destination || (entry.name != own.name && entry.netmask >= own.netmask));
    (!has_other_path).then_some(&own.name)
}

#[derive(Debug, PartialEq, Eq)]
pub struct Interface {
    pub name: Vec<u8>,
    /// It changes when the interface is removed and added again.
    index: u32,
}

/// Returns the interfaces that have `address`, if its subnet is on several interfaces. `socket` is any IPv4 socket.
pub fn list_shared_subnet_interfaces(socket: BorrowedFd<'_>, address: Ipv4Addr) -> io::Result<Vec<Interface>> {
    let create_interface = |name: &[u8]| {
        let c_name = std::ffi::CString::new(name)?;
        // SAFETY: `c_name` is null-terminated.
        Ok(Interface { name: name.to_vec(), index: unsafe { libc::if_nametoindex(c_name.as_ptr()) } })
    };
    select_shared_subnet_interfaces(&list_addresses(socket)?, address.to_bits()).map(create_interface).collect()
}

fn select_shared_subnet_interfaces(addresses: &[InterfaceAddress], address: u32) -> impl Iterator<Item = &[u8]> {
    let is_shared = move |own: &&InterfaceAddress| {
        let mut others = addresses.iter().filter(|entry| entry.name != own.name && entry.netmask == own.netmask);
        own.address == address && others.any(|entry| (entry.address ^ address) & own.netmask == 0)
    };
    addresses.iter().filter(is_shared).map(|entry| &entry.name[..])
}

/// Includes the addresses of interfaces that are down.
fn list_addresses(socket: BorrowedFd<'_>) -> io::Result<Vec<InterfaceAddress>> {
    let check_result = |result| if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) };
    // In `sockaddr_in`, the address follows two bytes of port.
    let read_ip =
        |address: libc::sockaddr| u32::from_be_bytes(std::array::from_fn(|index| address.sa_data[2 + index] as _));
    // SAFETY: all zeros is a valid `ifconf` and `ifreq`, and any bits are a valid `sockaddr`. With a null buffer,
    // SIOCGIFCONF only stores the needed size in `ifc_len`. It then writes at most `ifc_len` bytes, which `requests` has.
    // SIOCGIFNETMASK accesses one `ifreq`.
    unsafe {
        let mut configuration: libc::ifconf = std::mem::zeroed();
        check_result(libc::ioctl(socket.as_raw_fd(), libc::SIOCGIFCONF as _, &raw mut configuration))?;
        let count_requests = |byte_count| (byte_count as usize).div_ceil(size_of::<libc::ifreq>());
        let mut requests: Vec<libc::ifreq> = vec![std::mem::zeroed(); count_requests(configuration.ifc_len)];
        configuration.ifc_ifcu.ifcu_req = requests.as_mut_ptr();
        check_result(libc::ioctl(socket.as_raw_fd(), libc::SIOCGIFCONF as _, &raw mut configuration))?;
        requests.truncate(count_requests(configuration.ifc_len));
        let read_entry = |mut request: libc::ifreq| {
            let address = read_ip(request.ifr_ifru.ifru_addr);
            check_result(libc::ioctl(socket.as_raw_fd(), libc::SIOCGIFNETMASK as _, &raw mut request))?;
            // An alias such as `eth0:1` belongs to `eth0`.
            let label = request.ifr_name.into_iter().flat_map(libc::c_char::to_ne_bytes);
            let name = label.take_while(|byte| !b"\0:".contains(byte)).collect();
            Ok(InterfaceAddress { name, address, netmask: read_ip(request.ifr_ifru.ifru_netmask) })
        };
        requests.into_iter().map(read_entry).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;

    use super::*;

    fn parse_ip(text: &str) -> u32 {
        text.parse::<Ipv4Addr>().unwrap().to_bits()
    }

    #[test]
    fn loopback_is_listed_with_its_netmask() {
        let addresses = list_addresses(std::net::TcpListener::bind("127.0.0.1:0").unwrap().as_fd()).unwrap();
        let entry = addresses.iter().find(|entry| entry.address == parse_ip("127.0.0.1")).unwrap();
        assert_eq!((&entry.name[..], entry.netmask), (&b"lo"[..], parse_ip("255.0.0.0")));
    }

    #[test]
    fn only_the_most_specific_subnet_selects_an_interface() {
        let addresses = [
            ("office", "10.1.0.1", 8),
            ("cable", "10.90.0.1", 30),
            ("port1", "10.2.0.1", 24),
            ("port2", "10.2.0.1", 24),
        ]
        .map(|(name, address, prefix_length)| InterfaceAddress {
            name: name.into(),
            address: parse_ip(address),
            netmask: u32::MAX << (32 - prefix_length),
        });
        for (case, source, destination, expected_name) in [
            ("a cable within the office's subnet", "10.90.0.1", "10.90.0.2", Some("cable")),
            ("a shared network", "10.1.0.1", "10.1.0.2", Some("office")),
            ("a routed peer", "10.1.0.1", "192.0.2.1", None),
            ("one subnet on two ports", "10.2.0.1", "10.2.0.2", None),
            ("a peer on this machine", "10.1.0.1", "10.1.0.1", None),
        ] {
            let name = select_interface(&addresses, parse_ip(source), parse_ip(destination));
            assert_eq!(name, expected_name.map(str::as_bytes), "{case}");
        }
        for (address, expected_names) in [("10.2.0.1", &["port1", "port2"][..]), ("10.90.0.1", &[]), ("10.1.0.1", &[])]
        {
            let names = select_shared_subnet_interfaces(&addresses, parse_ip(address));
            assert!(names.eq(expected_names.iter().map(|name| name.as_bytes())), "{address}");
        }
    }
}
