//! Any other way to make a write durable would go unseen, and a power cut would then lose what a real one
//! keeps. So the kernel is told to end the process with SIGSYS at the first attempt, whether or not that
//! goes through the C library. This needs no privilege.

use std::{
    collections::BTreeMap,
    env::consts::ARCH,
    error::Error,
    ffi::{c_int, c_long},
    process,
};

use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter, SeccompRule,
};

const CALLS: [i64; 6] = [
    libc::SYS_fsync,
    libc::SYS_fdatasync,
    libc::SYS_sync,
    libc::SYS_syncfs,
    libc::SYS_msync,
    libc::SYS_io_uring_setup,
];

/// The call, which of its arguments holds flags, and the flag. `O_SYNC` includes `O_DSYNC`.
/// `sync_file_range` and `O_DIRECT` are allowed, since they promise nothing about a power cut.
const FLAGS: [(i64, u8, c_int); 3] = [
    (libc::SYS_openat, 2, libc::O_DSYNC),
    (libc::SYS_pwritev2, 5, libc::RWF_DSYNC),
    (libc::SYS_pwritev2, 5, libc::RWF_SYNC),
];

/// Asynchronous I/O is allowed only by way of [`crate::aio`], which passes this as a sixth argument. The kernel ignores it.
pub const FOLLOWED: c_long = 0x7465_7374;
const AIO_CALLS: [i64; 2] = [libc::SYS_io_submit, libc::SYS_io_getevents];

pub extern "C" fn forbid() {
    if let Err(error) = install_filter() {
        eprintln!("the test's disk cannot watch this process's system calls: {error}");
        process::abort()
    }
}

fn install_filter() -> Result<(), Box<dyn Error>> {
    let mut rules = BTreeMap::from(CALLS.map(|call| (call, Vec::new())));
    for (call, argument, flag) in FLAGS {
        let is_set = SeccompCmpOp::MaskedEq(flag as u64);
        let condition = SeccompCondition::new(argument, SeccompCmpArgLen::Dword, is_set, flag as u64)?;
        rules.entry(call).or_default().push(SeccompRule::new(vec![condition])?);
    }
    for call in AIO_CALLS {
        let condition = SeccompCondition::new(5, SeccompCmpArgLen::Qword, SeccompCmpOp::Ne, FOLLOWED as u64)?;
        rules.insert(call, vec![SeccompRule::new(vec![condition])?]);
    }
    let filter = SeccompFilter::new(rules, SeccompAction::Allow, SeccompAction::Trap, ARCH.try_into()?)?;
    seccompiler::apply_filter(&BpfProgram::try_from(filter)?)?;
    Ok(())
}
