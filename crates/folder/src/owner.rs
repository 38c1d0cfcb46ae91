//! Creating folders and files where other users can write too, such as under /tmp.
//!
//! Whoever owns a folder decides what its names lead to. So we work only in folders that are ours or root's, and
//! reach them by no name that just anybody could have put there.

use std::{
    fs::{self, DirBuilder, File, Metadata, OpenOptions, Permissions},
    io::{self, ErrorKind, Read, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

use rustix::{
    fs::{AtFlags, CWD, OFlags, StatxAttributes, StatxFlags, statx},
    io::Errno,
    process::geteuid,
};

pub(crate) const WRITABLE_BY_ALL: u32 = 0o002;
/// Sticky, and writable by all.
const SHARED: u32 = 0o1002;
const WRITABLE_BY_OTHERS: u32 = 0o022;
/// Begins the name of a file that lives for a moment, unless its process dies just then.
pub(crate) const PROBE: &str = ".reshuffle-probe-";
/// As many as the kernel follows in one path.
const MAX_LINKS: u32 = 40;

/// Creates the folder and its missing parents with this mode, less the umask. Refuses another user's folder, and
/// a path that [`refuse_planted`] refuses.
pub fn create_folder(path: &Path, mode: u32) -> io::Result<()> {
    create_on_the_way_to(path, path, mode)?;
    let folder = path.canonicalize()?;
    if belongs_to_another_user(&folder) { Err(not_ours(&folder)) } else { Ok(()) }
}

/// Creates the missing folders above `path`, which a team may share. Refuses what [`refuse_planted`] does.
pub fn create_parents(path: &Path) -> io::Result<()> {
    create_on_the_way_to(path, path.parent().unwrap_or(path), 0o775)
}

fn create_on_the_way_to(path: &Path, folder: &Path, mode: u32) -> io::Result<()> {
    refuse_planted(path)?;
    DirBuilder::new().recursive(true).mode(mode).create(folder)?;
    // Somebody may have been quicker.
    refuse_planted(path)
}

/// Refuses a path that leads through something of another user's in a folder where anybody can write, or that ends
/// in another user's link. The path need not exist.
///
/// Any other folder on the way may be somebody else's, as a team's often is: an administrator has put it there.
///
/// Another user can take a free name just after this check, so read a file with [`open_input`].
pub fn refuse_planted(path: &Path) -> io::Result<()> {
    walk(path, |step, path| step.symlink_metadata().map_or(Ok(()), |found| check_step(step, &found, path)))
}

/// Refuses what was `found` at one name on the way to `path`, if just anybody could have put it there.
fn check_step(step: &Path, found: &Metadata, path: &Path) -> io::Result<()> {
    let Some(parent) = step.parent() else { return Ok(()) };
    let is_exposed = fs::metadata(parent)?.mode() & WRITABLE_BY_ALL != 0
        || (found.is_symlink() && step == path && !is_trusted_link(step, found));
    let is_planted = is_exposed && !is_ours(step, found) && !may_be_roots_on_the_way(step, path);
    if is_planted { Err(not_ours(step)) } else { Ok(()) }
}

/// Opens an existing file, and refuses what [`refuse_planted`] does, even if another user renames things meanwhile.
///
/// A name that is free when it is checked gives [`ErrorKind::NotFound`], and is never opened. The owner is then checked
/// again on the open file.
pub fn open_input(path: &Path, options: &OpenOptions) -> io::Result<File> {
    let (mut real_name, mut names_a_descriptor) = (None, false);
    walk(path, |step, path| match step.symlink_metadata() {
        Ok(found) => {
            if found.is_symlink() {
                names_a_descriptor |= fs::metadata("/proc/self").is_ok_and(|it| it.dev() == found.dev());
            } else if !found.is_dir() {
                real_name = Some(step.to_owned());
            }
            check_step(step, &found, path)
        }
        // A path such as /dev/stdin may lead to a pipe or a deleted file, and neither has a name.
        Err(_) if names_a_descriptor => Ok(()),
        Err(error) => refuse_planted(path).and(Err(error)),
    })?;
    let file = options.open(path)?;
    if let Some(name) = real_name {
        check_step(&name, &file.metadata()?, &name)?;
    }
    Ok(file)
}

/// Reads all of a file, as [`open_input`] opens it.
pub fn read_input(path: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    open_input(path, File::options().read(true))?.read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// Opens a file, or creates it. Refuses a link, and a file that another user has planted, even just after the check.
pub fn open_or_create(path: &Path, options: &mut OpenOptions) -> io::Result<File> {
    refuse_planted(path)?;
    let file = without_links(options).create(true).open(path)?;
    let name = std::path::absolute(path)?;
    check_step(&name, &file.metadata()?, &name)?;
    Ok(file)
}

/// Refuses a path on which another user has taken a name in a folder that all users share, as its sticky bit shows.
/// The path must exist, or he could hide that by taking the name away again.
pub fn refuse_taken_name(path: &Path) -> io::Result<()> {
    walk(path, |step, _| {
        let is_shared = fs::metadata(step.parent().unwrap_or(step))?.mode() & SHARED == SHARED;
        let is_anothers = ![0, geteuid().as_raw()].contains(&step.symlink_metadata()?.uid());
        if is_shared && is_anothers && !is_mount_point(step) { Err(not_ours(step)) } else { Ok(()) }
    })
}

/// Checks each name on the way, and on the way to what links lead to. `check` also gets the path that it is part of.
fn walk(path: &Path, mut check: impl FnMut(&Path, &Path) -> io::Result<()>) -> io::Result<()> {
    let (mut paths, mut links) = (vec![std::path::absolute(path)?.components().collect::<PathBuf>()], 0);
    while let Some(path) = paths.pop() {
        for step in path.ancestors().filter(|step| step.file_name().is_some()) {
            check(step, &path)?;
            if let Some(parent) = step.parent().filter(|_| step.is_symlink()) {
                paths.push(parent.canonicalize()?.join(fs::read_link(step)?).components().collect());
                links += 1;
            }
        }
        if links > MAX_LINKS {
            return Err(Errno::LOOP.into());
        }
    }
    Ok(())
}

/// Whether the name itself, and not what it may link to, exists and is another user's.
pub fn belongs_to_another_user(path: &Path) -> bool {
    path.symlink_metadata().is_ok_and(|found| !is_ours(path, &found))
}

/// Fails if an entry of a folder that we work in is neither ours nor that folder's owner's.
pub(crate) fn refuse_intruder(path: &Path) -> io::Result<()> {
    let owner_of = |path: &Path| path.symlink_metadata().map(|found| found.uid()).ok();
    let is_intruder = owner_of(path) != owner_of(&path.with_file_name(".")) && belongs_to_another_user(path);
    if is_intruder { Err(not_ours(path)) } else { Ok(()) }
}

/// Takes these permissions from the file or folder, if it has any of them.
pub fn withhold(path: &Path, permissions: u32) -> io::Result<()> {
    match fs::metadata(path)?.mode() {
        mode if mode & permissions == 0 => Ok(()),
        mode => fs::set_permissions(path, Permissions::from_mode(mode & !permissions)),
    }
}

/// Options that refuse to open a link, which would lead our writes into somebody's file. Whatever the umask, a
/// new file is not writable by all.
pub fn no_follow() -> OpenOptions {
    without_links(&mut File::options()).clone()
}

fn without_links(options: &mut OpenOptions) -> &mut OpenOptions {
    options.custom_flags(OFlags::NOFOLLOW.bits() as i32).mode(0o666 & !WRITABLE_BY_ALL)
}

/// Opens a file that the user has named for writing, and keeps what it holds. It may be a link of the user's own, such
/// as `/dev/stdout`, but none that was planted, even just after the check.
pub fn open_output(path: &Path) -> io::Result<File> {
    if !path.symlink_metadata().is_ok_and(|found| is_trusted_link(path, &found)) {
        return open_or_create(path, File::options().write(true));
    }
    refuse_planted(path)?;
    File::options().write(true).create(true).truncate(false).open(path)
}

/// Replaces what the file holds, as [`open_output`] opens it.
pub fn write_output(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = open_output(path)?;
    if file.metadata()?.is_file() {
        file.set_len(0)?;
    }
    file.write_all(bytes)
}

/// Creates a file with this mode, less the umask, in place of whatever had its name. Nobody else has it open.
pub fn create_anew(path: &Path, mode: u32) -> io::Result<File> {
    _ = fs::remove_file(path);
    File::options().write(true).create_new(true).mode(mode).open(path)
}

/// Copies a file into a new one, without syncing.
pub fn copy(from: &Path, to: &Path) -> io::Result<File> {
    let mut copy = create_anew(to, 0o644)?;
    io::copy(&mut File::open(from)?, &mut copy)?;
    Ok(copy)
}

fn not_ours(path: &Path) -> io::Error {
    io::Error::new(ErrorKind::PermissionDenied, format!("{} belongs to another user", path.display()))
}

/// Root's counts as ours, and so does a volume that root has mounted, whoever owns it outside the container.
fn is_ours(path: &Path, found: &Metadata) -> bool {
    let folder = if found.is_dir() { Some(path) } else { path.parent() };
    [0, geteuid().as_raw()].contains(&found.uid())
        || is_mount_point(path)
        || folder.and_then(owner_of_new_files) == Some(found.uid())
}

/// In a user namespace root has the number of every other outsider, and so has /proc.
fn may_be_roots(found: &Metadata) -> bool {
    fs::metadata("/proc").is_ok_and(|roots| roots.uid() == found.uid())
}

/// Whether it is a link of ours, or may be root's and lies where only one user can write, as `/dev/stdout` does.
fn is_trusted_link(path: &Path, found: &Metadata) -> bool {
    let is_guarded =
        || fs::metadata(path.with_file_name(".")).is_ok_and(|folder| folder.mode() & WRITABLE_BY_OTHERS == 0);
    found.is_symlink() && ((may_be_roots(found) && is_guarded()) || is_ours(path, found))
}

/// Whether `path` goes on from `step` to a folder of our own, through folders that may be root's and that we cannot
/// write to. Only root can give a folder away, as a scheduler does with a job's.
fn may_be_roots_on_the_way(step: &Path, path: &Path) -> bool {
    let mut onwards: Vec<_> = path.ancestors().take_while(|next| next.starts_with(step)).collect();
    onwards.reverse();
    let mut folders = onwards.iter().map_while(|next| next.symlink_metadata().ok().filter(Metadata::is_dir));
    folders
        .find(|found| !may_be_roots(found) || found.mode() & WRITABLE_BY_OTHERS != 0)
        .is_some_and(|it| it.uid() == geteuid().as_raw())
}

fn is_mount_point(path: &Path) -> bool {
    match statx(CWD, path, AtFlags::SYMLINK_NOFOLLOW, StatxFlags::empty()) {
        Ok(found) if found.stx_attributes_mask.contains(StatxAttributes::MOUNT_ROOT) => {
            found.stx_attributes.contains(StatxAttributes::MOUNT_ROOT)
        }
        // Linux before 5.8 and some sandboxes do not say.
        _ => is_in_mount_table(path).unwrap_or(false),
    }
}

fn is_in_mount_table(path: &Path) -> Option<bool> {
    let path = std::path::absolute(path).ok()?;
    let path = path.parent()?.canonicalize().ok()?.join(path.file_name()?);
    let escape = |&byte: &u8| match byte {
        b' ' | b'\t' | b'\n' | b'\\' => format!("\\{byte:03o}").into_bytes(),
        _ => vec![byte],
    };
    let listed: Vec<u8> = path.as_os_str().as_encoded_bytes().iter().flat_map(escape).collect();
    let table = fs::read("/proc/self/mountinfo").ok()?;
    Some(
        table.split(|&byte| byte == b'\n').any(|row| row.split(|&byte| byte == b' ').nth(4) == Some(&listed)),
    )
}

/// Whom the file system takes us for. NFS may turn root into nobody, and SMB gives all files one owner.
fn owner_of_new_files(folder: &Path) -> Option<u32> {
    let probe = folder.join(format!("{PROBE}{}", UNIX_EPOCH.elapsed().ok()?.as_nanos()));
    let owner = File::create_new(&probe).ok()?.metadata().map(|file| file.uid());
    _ = fs::remove_file(probe);
    owner.ok()
}
