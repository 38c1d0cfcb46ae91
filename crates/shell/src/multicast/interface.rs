//! The network interface that multicast goes through.

use std::{
    fs, io,
    net::{IpAddr, Ipv4Addr, SocketAddrV4},
};

use socket2::{Domain, Socket, Type};

#[derive(Clone, Debug)]
pub struct Interface {
    pub name: String,
    pub address: Ipv4Addr,
    /// The kernel ties sockets and memberships to this.
    index: Option<u32>,
}

impl Interface {
    pub fn named(name: &str) -> io::Result<Self> {
        let found = Self::all()?.find(|interface| interface.name == name);
        found.ok_or_else(|| io::Error::other(format!("no interface named {name} has an IPv4 address")))
    }

    pub fn with_address(address: IpAddr) -> io::Result<Self> {
        let found = Self::all()?.find(|interface| interface.address == address.to_canonical());
        found.ok_or_else(|| io::Error::other(format!("{address} is no interface's IPv4 address")))
    }

    /// Whether it has taken the place of the other, as when a driver is reloaded or a bond is rebuilt.
    pub fn replaces(&self, old: &Self) -> bool {
        self.index != old.index && (self.name == old.name || self.address == old.address)
    }

    fn all() -> io::Result<impl Iterator<Item = Self>> {
        Ok(if_addrs::get_if_addrs()?.into_iter().filter_map(|interface| match interface.ip() {
            IpAddr::V4(address) => Some(Self { name: interface.name, address, index: interface.index }),
            IpAddr::V6(_) => None,
        }))
    }

    /// Asks the kernel for the MTU of the route to `group`. Nothing is sent.
    pub fn mtu_towards(&self, group: Ipv4Addr) -> io::Result<usize> {
        let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
        socket.set_multicast_if_v4(&self.address)?;
        socket.connect(&SocketAddrV4::new(group, 1).into())?;
        Ok(rustix::net::sockopt::ip_mtu(&socket)? as usize)
    }

    /// All that the interface has received, for any program, including what the kernel then dropped.
    pub fn received_bytes(&self) -> io::Result<u64> {
        // An alias such as eth0:1 counts with its device.
        let device = self.name.split(':').next().unwrap_or_default();
        let table = fs::read_to_string("/proc/self/net/dev")?;
        let counters =
            table.lines().find_map(|line| line.trim_start().strip_prefix(device)?.strip_prefix(':'));
        let bytes = counters.and_then(|counters| counters.split_whitespace().next()?.parse().ok());
        bytes.ok_or_else(|| io::Error::other(format!("the kernel has no counters for {device}")))
    }
}
