//! Choosing among IP addresses, on machines that have IPv4, IPv6 or both.

use std::{
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, ToSocketAddrs, UdpSocket},
};

use socket2::{Domain, Socket, Type};

/// Addresses that are reserved for examples, so the way to each is its family's default route.
const FAR_AWAY: [IpAddr; 2] =
    [IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), IpAddr::V6(Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, 1))];

/// Looks up a name, and blocks meanwhile. Addresses to which this machine has a route come first. Among those IPv4
/// comes first, so that `localhost` means the same to a listener and to those who dial it.
pub fn look_up(name: impl ToSocketAddrs) -> io::Result<Vec<SocketAddr>> {
    let mut found = Vec::from_iter(name.to_socket_addrs()?);
    found.sort_by_cached_key(|it| (address_towards(it.ip()).is_err(), it.is_ipv6()));
    Ok(found)
}

/// This machine's address on the way to `peer`. Nothing is sent.
pub fn address_towards(peer: IpAddr) -> io::Result<IpAddr> {
    let socket = UdpSocket::bind((any_address_like(peer), 0))?;
    socket.connect((peer, 1))?;
    Ok(socket.local_addr()?.ip())
}

pub fn is_own(address: IpAddr) -> bool {
    UdpSocket::bind((address, 0)).is_ok()
}

/// The address that stands for all of this machine's, in the same family.
pub fn any_address_like(address: IpAddr) -> IpAddr {
    if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() }
}

/// The address that stands for all of this machine's in both families when given to [`listen`], if the kernel has IPv6.
pub fn any_address_of_both_families() -> Option<IpAddr> {
    let socket = Socket::new(Domain::IPV6, Type::STREAM, None);
    socket.and_then(|it| it.set_only_v6(false)).ok().map(|()| Ipv6Addr::UNSPECIFIED.into())
}

/// Opens a blocking listener. One on `[::]` takes IPv4 too, whatever `net.ipv6.bindv6only` says.
pub fn listen(address: SocketAddr, backlog: i32) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    if address.ip() == Ipv6Addr::UNSPECIFIED {
        socket.set_only_v6(false)?;
    }
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(backlog)?;
    Ok(socket.into())
}

/// The address at which this machine reaches itself: 127.0.0.1, unless it has only `::1`.
pub fn loopback() -> IpAddr {
    let both = [Ipv4Addr::LOCALHOST.into(), Ipv6Addr::LOCALHOST.into()];
    both.into_iter().find(|&it| is_own(it)).unwrap_or(both[0])
}

/// The address at which others reach the interface: IPv4 if it has that, and else IPv6.
pub fn address_of_interface(name: &str) -> io::Result<IpAddr> {
    let found = first_address(|interface| interface.name == name)?;
    found.ok_or_else(|| io::Error::other(format!("no interface named {name} has an address")))
}

/// The address at which other machines most likely reach this one, before any has done so.
pub fn outward_address() -> Option<IpAddr> {
    let on_a_default_route =
        FAR_AWAY.into_iter().find_map(|it| address_towards(it).ok().filter(has_no_scope));
    on_a_default_route.or_else(|| first_address(|interface| !interface.is_loopback()).ok()?)
}

fn first_address(is_wanted: impl Fn(&if_addrs::Interface) -> bool) -> io::Result<Option<IpAddr>> {
    let addresses = if_addrs::get_if_addrs()?.into_iter().filter(is_wanted).map(|it| it.ip());
    Ok(addresses.filter(has_no_scope).min_by_key(IpAddr::is_ipv6))
}

/// A link-local IPv6 address cannot be dialled without the caller's own name for the link.
fn has_no_scope(address: &IpAddr) -> bool {
    !matches!(address, IpAddr::V6(it) if it.is_unicast_link_local())
}
