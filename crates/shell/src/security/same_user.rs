//! Asks the kernel whose process has the other end of a loopback connection.

use std::{
    fs, io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener},
    os::fd::AsFd,
    sync::OnceLock,
};

use rustix::{
    io::Errno,
    net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink, recv, send, socket_with},
    process::geteuid,
};
use socket2::SockRef;

use super::error::SecurityError;

// The kernel's numbers for the states of a TCP socket.
const ESTABLISHED: u8 = 1;
const SYN_SENT: u8 = 2;
const SYN_RECEIVED: u8 = 3;
const LISTENING: u8 = 10;
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NETLINK_HEADER_BYTES: usize = 16;
const REQUEST_BYTES: u32 = 72;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct KernelSocket {
    state: u8,
    user: u32,
    /// False before it is accepted and after it is closed. `user` may then be 0, whoever it was.
    is_held: bool,
}

/// Fails unless the caller is a process of our own user, or of root.
pub fn check_caller(socket: &impl AsFd) -> io::Result<()> {
    let (ours, theirs) = ends(socket)?;
    let holder = find(theirs, ours)?.and_then(KernelSocket::holder);
    // Had the connection ended meanwhile, its addresses might be another's by now.
    ends(socket)?;
    trust(holder.ok_or_else(hung_up)?, SecurityError::CallerOfOtherUser)
}

/// As [`check_caller`], for a socket that we have connected.
pub fn check_dialled(socket: &impl AsFd) -> io::Result<()> {
    check_dialled_with(find, socket)
}

fn check_dialled_with(
    find: impl Fn(SocketAddr, SocketAddr) -> io::Result<Option<KernelSocket>>,
    socket: &impl AsFd,
) -> io::Result<()> {
    let (ours, theirs) = ends(socket)?;
    let refusal = || SecurityError::OtherUser(theirs.to_string());
    // In this order: a connection that waits to be accepted after that has waited at this very listener.
    let listener = find(theirs, nowhere(theirs))?;
    if let Some(listener) = listener {
        trust(listener.user, refusal())?;
    }
    let other_end = find(theirs, ours)?.ok_or_else(hung_up)?;
    ends(socket)?;
    if let Some(user) = other_end.holder() {
        return trust(user, refusal());
    }
    // gVisor lists no socket that is in nobody's hands. Our own end then tells one that waits from one that has closed.
    let state = match other_end.state {
        LISTENING => find(ours, theirs)?.ok_or_else(hung_up)?.state,
        state => state,
    };
    if listener.is_some() && matches!(state, ESTABLISHED | SYN_RECEIVED) { Ok(()) } else { Err(hung_up()) }
}

impl KernelSocket {
    /// The user who has this end of a connection open.
    fn holder(self) -> Option<u32> {
        (self.is_held && !matches!(self.state, LISTENING | SYN_SENT)).then_some(self.user)
    }
}

fn trust(user: u32, refusal: SecurityError) -> io::Result<()> {
    if user == 0 || user == geteuid().as_raw() { Ok(()) } else { Err(refusal.into()) }
}

fn hung_up() -> io::Error {
    io::Error::new(io::ErrorKind::ConnectionReset, "no process of this machine has the other end")
}

/// Our address and the peer's. Fails unless the socket is connected.
fn ends(socket: &impl AsFd) -> io::Result<(SocketAddr, SocketAddr)> {
    let socket = SockRef::from(socket);
    let ours = socket.local_addr()?.as_socket();
    let theirs = socket.peer_addr().ok().and_then(|address| address.as_socket());
    ours.map(canonical).zip(theirs.map(canonical)).ok_or_else(hung_up)
}

fn canonical(address: SocketAddr) -> SocketAddr {
    SocketAddr::new(address.ip().to_canonical(), address.port())
}

/// What a listener at `address` has in place of a peer.
fn nowhere(address: SocketAddr) -> SocketAddr {
    let ip: IpAddr =
        if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    SocketAddr::new(ip, 0)
}

/// The socket that gets what `remote` sends to `local`: the connected one, or else a listener.
fn find(local: SocketAddr, remote: SocketAddr) -> io::Result<Option<KernelSocket>> {
    if kernel_answers()? { ask_kernel(local, remote) } else { search_tables(local, remote) }
}

/// Sandboxes and small kernels lack sock_diag, and some then say of every socket that there is none.
fn kernel_answers() -> io::Result<bool> {
    static ANSWERS: OnceLock<bool> = OnceLock::new();
    if let Some(&answers) = ANSWERS.get() {
        return Ok(answers);
    }
    let listener = TcpListener::bind((crate::addresses::loopback(), 0))?;
    let address = listener.local_addr()?;
    Ok(*ANSWERS.get_or_init(|| matches!(ask_kernel(address, nowhere(address)), Ok(Some(_)))))
}

/// Sends an `inet_diag_req_v2` and reads an `inet_diag_msg`, as sock_diag(7) describes.
fn ask_kernel(local: SocketAddr, remote: SocketAddr) -> io::Result<Option<KernelSocket>> {
    let octets = |address: SocketAddr| match address.ip() {
        IpAddr::V4(ip) => (u128::from(ip.to_bits()) << 96).to_be_bytes(),
        IpAddr::V6(ip) => ip.octets(),
    };
    let family = if local.is_ipv4() { libc::AF_INET } else { libc::AF_INET6 };
    let (sequence_and_sender, all_states, any_interface, no_cookie) = ([0; 8], [0xff; 4], [0; 4], [0xff; 8]);
    let request = [
        &REQUEST_BYTES.to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &(libc::NLM_F_REQUEST as u16).to_ne_bytes(),
        &sequence_and_sender,
        &[family as u8, libc::IPPROTO_TCP as u8, 0, 0],
        &all_states,
        &local.port().to_be_bytes(),
        &remote.port().to_be_bytes(),
        &octets(local),
        &octets(remote),
        &any_interface,
        &no_cookie,
    ];
    let kernel = socket_with(
        AddressFamily::NETLINK,
        SocketType::DGRAM,
        SocketFlags::CLOEXEC,
        Some(netlink::SOCK_DIAG),
    )?;
    send(&kernel, &request.concat(), SendFlags::empty())?;
    let mut answer = [0; 512];
    recv(&kernel, &mut answer, RecvFlags::DONTWAIT)?;

    let body = &answer[NETLINK_HEADER_BYTES..];
    let number = |at: usize| u32::from_ne_bytes(body[at..at + 4].try_into().expect("four bytes"));
    if answer[4..6] == SOCK_DIAG_BY_FAMILY.to_ne_bytes() {
        return Ok(Some(KernelSocket { state: body[1], user: number(64), is_held: number(68) != 0 }));
    }
    match io::Error::from_raw_os_error(number(0).cast_signed().wrapping_neg()) {
        error if Errno::from_io_error(&error) == Some(Errno::NOENT) => Ok(None),
        error => Err(error),
    }
}

/// As [`ask_kernel`], from the tables in /proc, which takes a pass over all of the machine's sockets.
fn search_tables(local: SocketAddr, remote: SocketAddr) -> io::Result<Option<KernelSocket>> {
    let tables = fs::read_to_string("/proc/self/net/tcp")?
        + &fs::read_to_string("/proc/self/net/tcp6").unwrap_or_default();
    let rank = |(at, peer, socket): &(SocketAddr, SocketAddr, KernelSocket)| match socket.state {
        LISTENING if *at == local => Some(1),
        LISTENING if *at == SocketAddr::new(nowhere(local).ip(), local.port()) => Some(2),
        LISTENING => (*at == (Ipv6Addr::UNSPECIFIED, local.port()).into()).then_some(3),
        _ => ((*at, *peer) == (local, remote)).then_some(0),
    };
    let matches = tables.lines().filter_map(parse_row).filter(|row| rank(row).is_some());
    Ok(matches.min_by_key(rank).map(|(.., socket)| socket))
}

fn parse_row(row: &str) -> Option<(SocketAddr, SocketAddr, KernelSocket)> {
    let [_, local, remote, state, _, _, _, user, _, inode, ..] =
        row.split_whitespace().collect::<Vec<_>>()[..]
    else {
        return None;
    };
    let state = u8::from_str_radix(state, 16).ok()?;
    let socket = KernelSocket { state, user: user.parse().ok()?, is_held: inode != "0" };
    Some((parse_address(local)?, parse_address(remote)?, socket))
}

/// An address is printed as words of 32 bits in the machine's own order.
fn parse_address(text: &str) -> Option<SocketAddr> {
    let (words, port) = text.split_once(':')?;
    let mut octets = Vec::new();
    for start in (0..words.len()).step_by(8) {
        octets.extend(u32::from_str_radix(words.get(start..start + 8)?, 16).ok()?.to_ne_bytes());
    }
    let ip = <[u8; 4]>::try_from(&octets[..]).map(IpAddr::from);
    let ip = ip.or_else(|_| <[u8; 16]>::try_from(&octets[..]).map(IpAddr::from)).ok()?;
    Some(canonical(SocketAddr::new(ip, u16::from_str_radix(port, 16).ok()?)))
}

#[cfg(test)]
mod tests {
    use std::{
        io::{Read, Write},
        net::TcpStream,
    };

    use super::*;

    fn listeners() -> impl Iterator<Item = TcpListener> {
        // Not every machine has IPv6.
        ["127.0.0.1:0", "[::1]:0", "[::ffff:127.0.0.1]:0"].into_iter().flat_map(TcpListener::bind)
    }

    #[test]
    fn our_own_user_passes_at_both_ends_even_before_the_accept() {
        for listener in listeners() {
            let dialled = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            check_dialled(&dialled).unwrap();
            let accepted = listener.accept().unwrap().0;
            check_dialled(&dialled).unwrap();
            check_caller(&accepted).unwrap();
        }
    }

    /// The kernel may name root as the user of a closed socket.
    #[test]
    fn an_end_that_has_left_its_bytes_and_closed_is_nobodys() {
        for listener in listeners() {
            let dial = || TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            dial().write_all(b"an order").unwrap();
            assert!(check_caller(&listener.accept().unwrap().0).is_err());
            let dialled = dial();
            listener.accept().unwrap().0.write_all(b"an order").unwrap();
            assert!(check_dialled(&dialled).is_err());
        }
    }

    #[test]
    fn a_dial_passes_before_the_accept_where_only_held_sockets_are_listed() {
        let as_gvisor = |local, remote| match find(local, remote)? {
            Some(socket) if !socket.is_held => find(local, nowhere(local)),
            found => Ok(found),
        };
        for listener in listeners() {
            let mut dialled = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            check_dialled_with(as_gvisor, &dialled).unwrap();
            listener.accept().unwrap().0.write_all(b"an order").unwrap();
            dialled.read_to_end(&mut Vec::new()).unwrap();
            assert!(check_dialled_with(as_gvisor, &dialled).is_err());
        }
    }

    #[test]
    fn the_tables_say_what_the_kernel_does() {
        for listener in listeners() {
            let dialled = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let _accepted = listener.accept().unwrap();
            let (ours, theirs) = ends(&dialled).unwrap();
            for (local, remote) in [(ours, theirs), (theirs, ours), (theirs, nowhere(theirs))] {
                // A row can be missed if other sockets come and go meanwhile. A node then dials again.
                let expected = find(local, remote).unwrap();
                assert!(
                    expected.is_some() && (0..20).any(|_| search_tables(local, remote).unwrap() == expected)
                );
            }
        }
    }
}
