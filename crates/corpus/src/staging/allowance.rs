//! Limits on a staging folder that its disk's count of free bytes does not show.
//!
//! A project's quota on ext4 or XFS shows in that count. A file server's quota cannot be asked for, and shows only as a
//! [shortage](super::shortage).

use std::{
    collections::BTreeMap,
    ffi::CString,
    fs, mem,
    os::{fd::AsRawFd, unix::fs::MetadataExt},
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use rustix::fs::StatVfs;

use crate::mount::Mount;

/// By default, a kubelet evicts pods once less of its disk is free, if that also holds the images.
const KUBELETS_FREE_PERCENT: u64 = 15;

/// Its device and inode.
type FolderId = (u64, u64);

static KNOWN: Mutex<BTreeMap<FolderId, Arc<[Limit]>>> = Mutex::new(BTreeMap::new());

enum Limit {
    /// A Kubernetes `emptyDir` lies on the node's own disk.
    Kubelet,
    /// Files take memory.
    Memory,
    /// The folder in sysfs that has the figures of a btrfs subvolume. It is missing while quotas are off.
    Subvolume(PathBuf),
    /// The quota of a user or a group.
    Owner { kind: libc::c_int, id: u32, device: CString },
}

/// The bytes that can still be written in `folder` without harm. `counts` are those of its disk.
pub(super) fn free_bytes(folder: &fs::File, counts: &StatVfs) -> u64 {
    let free = counts.f_bavail * counts.f_frsize;
    let left_by = |limit: &Limit| match limit {
        Limit::Kubelet => {
            Some(free.saturating_sub(counts.f_blocks * counts.f_frsize / 100 * KUBELETS_FREE_PERCENT))
        }
        Limit::Memory => free_memory(Path::new("/")),
        Limit::Subvolume(figures) => left_in_subvolume(figures),
        Limit::Owner { kind, id, device } => left_to_owner(folder, *kind, *id, device),
    };
    limits_on(folder).iter().filter_map(left_by).fold(free, u64::min)
}

/// Until btrfs commits, a subvolume's figures count deleted files, and some new bytes twice.
pub(super) fn bring_up_to_date(folder: &fs::File) {
    let lags = |it: &Limit| matches!(it, Limit::Subvolume(figures) if left_in_subvolume(figures).is_some());
    if limits_on(folder).iter().any(lags) {
        _ = rustix::fs::syncfs(folder);
    }
}

fn limits_on(folder: &fs::File) -> Arc<[Limit]> {
    let Ok(about) = folder.metadata() else { return Arc::new([]) };
    let find = || Mount::of(folder).map_or(Vec::new(), |mount| limits_of(&mount, folder)).into();
    KNOWN.lock().unwrap().entry((about.dev(), about.ino())).or_insert_with(find).clone()
}

fn limits_of(mount: &Mount, folder: &fs::File) -> Vec<Limit> {
    let mut limits = Vec::new();
    match mount.kind.as_str() {
        "tmpfs" => limits.push(Limit::Memory),
        "btrfs" => limits.extend(figures_of_subvolume(folder).map(Limit::Subvolume)),
        _ => {}
    }
    if mount.root.contains("/kubernetes.io~empty-dir/") {
        limits.push(Limit::Kubelet);
    }
    let (user, group) = (rustix::process::geteuid().as_raw(), rustix::process::getegid().as_raw());
    for (names, kind, id) in [(["usrquota", "usrjquota"], 0, user), (["grpquota", "grpjquota"], 1, group)] {
        if mount.options.split([',', '=']).any(|it| names.contains(&it)) {
            limits.extend(CString::new(&*mount.source).map(|device| Limit::Owner { kind, id, device }));
        }
    }
    limits
}

fn left_to_owner(folder: &fs::File, kind: libc::c_int, id: u32, device: &CString) -> Option<u64> {
    const SYS_QUOTACTL_FD: libc::c_long = 443;
    const BYTES_A_BLOCK: u64 = 1024;
    let command = libc::QCMD(libc::Q_GETQUOTA, kind);
    // SAFETY: this command writes one `dqblk`, which is plain numbers. The descriptor is open, and the name ends in a zero.
    let quota = unsafe {
        let mut quota: libc::dqblk = mem::zeroed();
        // A container lacks the device, and Linux before 5.14 the second call.
        let is_told = libc::quotactl(command, device.as_ptr(), id as _, (&raw mut quota).cast()) == 0
            || libc::syscall(SYS_QUOTACTL_FD, folder.as_raw_fd(), command, id, &raw mut quota) == 0;
        is_told.then_some(quota)?
    };
    let blocks = [quota.dqb_bsoftlimit, quota.dqb_bhardlimit].into_iter().filter(|&it| it > 0).min()?;
    Some(blocks.saturating_mul(BYTES_A_BLOCK).saturating_sub(quota.dqb_curspace))
}

fn figures_of_subvolume(folder: &fs::File) -> Option<PathBuf> {
    const FS_INFO: u32 = 0x8400_941f;
    const INO_LOOKUP: u32 = 0xd000_9412;
    /// To look this inode up in tree 0 gives the id of the folder's own subvolume, and takes no privilege.
    const SUBVOLUMES_ROOT: u64 = 256;
    let (mut info, mut lookup) = ([0u8; 1024], [0u64; 512]);
    lookup[1] = SUBVOLUMES_ROOT;
    // SAFETY: the descriptor is open, and each array has the size that its request encodes.
    let is_told = unsafe {
        libc::ioctl(folder.as_raw_fd(), FS_INFO as _, info.as_mut_ptr()) == 0
            && libc::ioctl(folder.as_raw_fd(), INO_LOOKUP as _, lookup.as_mut_ptr()) == 0
    };
    let id = format!("{:032x}", u128::from_be_bytes(*info[16..].first_chunk()?));
    let uuid = [&id[..8], &id[8..12], &id[12..16], &id[16..20], &id[20..]].join("-");
    is_told.then(|| format!("/sys/fs/btrfs/{uuid}/qgroups/0_{}", lookup[0]).into())
}

fn left_in_subvolume(figures: &Path) -> Option<u64> {
    let read = |name: &str| number_in(&figures.join(name));
    let left = |name: &str| {
        let most = read(&format!("max_{name}")).filter(|&it| it > 0)?;
        Some(most.saturating_sub(read(name)?).saturating_sub(read("rsv_data")?))
    };
    ["referenced", "exclusive"].into_iter().filter_map(left).min()
}

/// What neither programs nor files in memory have taken, of the machine and of each control group that holds this process.
fn free_memory(root: &Path) -> Option<u64> {
    let read = |path: &Path| fs::read_to_string(root.join(path)).unwrap_or_default();
    let figure = |text: &str, name: &str| -> Option<u64> {
        text.split_whitespace().skip_while(|it| *it != name).nth(1)?.parse().ok()
    };
    let mut least = figure(&read(Path::new("proc/meminfo")), "MemAvailable:").map(|kib| kib << 10);
    for line in read(Path::new("proc/self/cgroup")).lines() {
        let (top, own, [most, taken, prefix]) = match line
            .split_once(':')
            .and_then(|it| it.1.split_once(":/"))
        {
            Some(("", own)) => ("sys/fs/cgroup", own, ["memory.max", "memory.current", ""]),
            Some(("memory", own)) => {
                ("sys/fs/cgroup/memory", own, ["memory.limit_in_bytes", "memory.usage_in_bytes", "total_"])
            }
            _ => continue,
        };
        let left_in = |group: &Path| {
            let group = root.join(top).join(group);
            let (most, taken) = (number_in(&group.join(most))?, number_in(&group.join(taken))?);
            let stat = read(&group.join("memory.stat"));
            let caches = ["active_file", "inactive_file", "slab_reclaimable"];
            let cached: u64 = caches.iter().filter_map(|it| figure(&stat, &format!("{prefix}{it}"))).sum();
            Some(most.saturating_sub(taken.saturating_sub(cached)))
        };
        least = Path::new(own).ancestors().filter_map(left_in).chain(least).min();
    }
    least
}

fn number_in(path: &Path) -> Option<u64> {
    fs::read_to_string(path).ok()?.trim().parse().ok()
}

#[test]
fn free_memory_is_the_least_that_the_machine_and_any_group_leave_beside_their_caches() {
    let root = tempfile::tempdir().unwrap();
    let free_with = |files: &[(&str, &str)]| {
        for (path, text) in files {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, text)).unwrap();
        }
        free_memory(root.path())
    };
    assert_eq!(free_with(&[]), None);
    assert_eq!(free_with(&[("proc/meminfo", "MemFree: 1 kB\nMemAvailable:  8 kB\n")]), Some(8192));
    let second_version = [
        ("proc/self/cgroup", "0::/job/step\n"),
        ("sys/fs/cgroup/job/step/memory.max", "max\n"),
        ("sys/fs/cgroup/job/memory.max", "5000\n"),
        ("sys/fs/cgroup/job/memory.current", "4900\n"),
        ("sys/fs/cgroup/job/memory.stat", "file 4000\nshmem 1000\ninactive_file 2000\nactive_file 1000\n"),
    ];
    assert_eq!(free_with(&second_version), Some(3100));
    let first_version = [
        ("proc/self/cgroup", "3:cpu:/other\n4:memory:/job\n"),
        ("sys/fs/cgroup/memory/job/memory.limit_in_bytes", "700\n"),
        ("sys/fs/cgroup/memory/job/memory.usage_in_bytes", "600\n"),
        ("sys/fs/cgroup/memory/job/memory.stat", "inactive_file 1\ntotal_inactive_file 50\n"),
    ];
    assert_eq!(free_with(&first_version), Some(150));
}
