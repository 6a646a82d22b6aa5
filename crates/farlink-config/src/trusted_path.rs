//! Decides whether another user could replace a file from which Farlink loads or runs code.

use std::fs::{self, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use nix::unistd::{Group, Uid, User, geteuid};
use rustix::fs::Mode;

/// Fails if a user other than this one and root can rename an entry of `directory` or of a directory above it.
///
/// `directory` must be canonical, because a symbolic link in it could be replaced as well.
pub fn check_ancestors(directory: &Path) -> io::Result<()> {
    check_ancestors_for_user(directory, geteuid())
}

fn check_ancestors_for_user(directory: &Path, user_id: Uid) -> io::Result<()> {
    for ancestor in directory.ancestors() {
        let metadata = ancestor.metadata()?;
        let (owner, mode) = (metadata.uid(), Mode::from_raw_mode(metadata.mode()));
        // The owner can change the mode, and is exempt from the sticky bit.
        if !(is_trusted_owner(owner, user_id) || is_unmapped_user(owner))
            || (!mode.contains(Mode::SVTX) && permits_other_writers(ancestor, &metadata, user_id))
        {
            let (path, mode) = (ancestor.display(), mode.as_raw_mode());
            return Err(io::Error::other(format!(
                "other users can rename the entries of {path} (owner {owner}, mode {mode:04o})"
            )));
        }
    }
    Ok(())
}

/// Returns whether a user other than this one and root can write the file at `path`, which has `metadata`.
///
/// An unmapped owner may be any user. Unlike the directories above it, a file can be replaced by a copy.
pub(crate) fn is_writable_by_others(path: &Path, metadata: &Metadata) -> bool {
    let (owner, user_id) = (metadata.uid(), geteuid());
    // This process may have the id that stands for every unmapped owner.
    !is_trusted_owner(owner, user_id) || is_unmapped_user(owner) || permits_other_writers(path, metadata, user_id)
}

fn is_trusted_owner(owner: u32, user_id: Uid) -> bool {
    owner == 0 || owner == user_id.as_raw()
}

fn permits_other_writers(path: &Path, metadata: &Metadata, user_id: Uid) -> bool {
    let mode = Mode::from_raw_mode(metadata.mode());
    mode.contains(Mode::WOTH) || (mode.contains(Mode::WGRP) && !has_private_group(path, metadata, user_id))
}

/// A user namespace shows the overflow id for every owner that it does not map, and the host's root is one of them.
fn is_unmapped_user(user_id: u32) -> bool {
    let maps_every_user = |map: String| map.split_whitespace().eq(["0", "0", "4294967295"]);
    fs::read_to_string("/proc/sys/kernel/overflowuid").is_ok_and(|text| text.trim().parse() == Ok(user_id))
        && fs::read_to_string("/proc/self/uid_map").is_ok_and(|map| !maps_every_user(map))
}

/// Under a umask of 002 a user's own directories are writable by a group that has the user's id and name, and no other
/// member. With an access control list, the group's bits are a mask for any number of other users.
fn has_private_group(directory: &Path, metadata: &Metadata, user_id: Uid) -> bool {
    let name = User::from_uid(user_id).ok().flatten().map(|user| user.name);
    let is_own_name = |other: &String| Some(other) == name.as_ref();
    let is_private = |group: Group| is_own_name(&group.name) && group.mem.iter().all(is_own_name);
    [metadata.uid(), metadata.gid()] == [user_id.as_raw(); 2]
        && Group::from_gid(metadata.gid().into()).is_ok_and(|group| group.is_none_or(is_private))
        && !has_named_writer(directory)
}

/// Returns whether the access control list of `directory` lets a named user or group write. `linux/posix_acl_xattr.h`
/// has its format: a version, and then the tag, the permissions and the id of each entry.
fn has_named_writer(directory: &Path) -> bool {
    const ACL_USER: u8 = 0x02;
    const ACL_GROUP: u8 = 0x08;
    const ACL_WRITE: u8 = 0x02;
    /// `XATTR_SIZE_MAX` of `linux/limits.h`.
    const MAX_LENGTH: usize = 65_536;
    let mut list = vec![0; MAX_LENGTH];
    let length = rustix::fs::getxattr(directory, "system.posix_acl_access", &mut list[..]).unwrap_or(0);
    let entries = list.get(4..length).unwrap_or_default();
    entries.chunks_exact(8).any(|entry| matches!(entry[0], ACL_USER | ACL_GROUP) && entry[2] & ACL_WRITE != 0)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;
    use std::process::Command;

    use super::*;

    /// Runs the calling test again in a user namespace, where `check_path` gets a directory with an unmapped owner.
    fn run_with_unmapped_owner(mapping: &str, check_path: impl FnOnce(&Path)) {
        const PATH_VARIABLE: &str = "FARLINK_TEST_UNMAPPED_PATH";
        if let Some(path) = std::env::var_os(PATH_VARIABLE) {
            assert!(is_unmapped_user(fs::metadata(&path).unwrap().uid()));
            return check_path(path.as_ref());
        }
        let directory = tempfile::tempdir().unwrap();
        // Only root can give a directory away. The namespace of any other user does not map root.
        let path = if geteuid().is_root() {
            std::os::unix::fs::chown(&directory, Some(12345), None).unwrap();
            directory.path().canonicalize().unwrap()
        } else {
            "/".into()
        };
        let mut command = Command::new("unshare");
        command.arg(mapping).arg(std::env::current_exe().unwrap()).env(PATH_VARIABLE, path);
        let output = command.args(["--exact", std::thread::current().name().unwrap()]).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stdout).contains(" 1 passed"), "{output:?}");
    }

    #[test]
    fn unmapped_owner_of_a_file_is_another_user() {
        run_with_unmapped_owner("--map-root-user", |path| {
            assert!(is_writable_by_others(path, &path.metadata().unwrap()))
        });
    }

    #[test]
    fn unmapped_owner_of_a_file_is_another_user_for_an_unmapped_process() {
        run_with_unmapped_owner("--user", |path| assert!(is_writable_by_others(path, &path.metadata().unwrap())));
    }

    /// Only the directories of the host's root should be accepted, but every unmapped owner has the same id.
    #[test]
    fn known_issue_unmapped_owner_of_an_ancestor_counts_as_root() {
        run_with_unmapped_owner("--map-root-user", |path| check_ancestors(path).unwrap());
    }

    #[test]
    fn access_control_list_is_refused_only_if_another_user_may_write() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().canonicalize().unwrap();
        // The tags are the owner, a named user, the owning group, the mask and the others.
        for (permissions, is_trusted) in [(5, true), (7, false)] {
            let entries = [(0x01, 7), (0x02, permissions), (0x04, 7), (0x10, 7), (0x20, 5)];
            let encode_entry = |(tag, permissions)| [tag, 0, permissions, 0, 0, 0, 0, 0];
            let list = [&[2, 0, 0, 0], entries.map(encode_entry).as_flattened()].concat();
            rustix::fs::setxattr(&path, "system.posix_acl_access", &list, rustix::fs::XattrFlags::empty()).unwrap();
            let has_private_group = geteuid().as_raw() == nix::unistd::getegid().as_raw();
            assert_eq!(check_ancestors(&path).is_ok(), is_trusted && has_private_group, "permissions {permissions}");
        }
    }

    #[test]
    fn ancestor_of_another_user_is_refused_whatever_its_mode() {
        let parent = tempfile::tempdir().unwrap();
        let child = parent.path().canonicalize().unwrap().join("child");
        fs::create_dir(&child).unwrap();
        if geteuid().is_root() {
            std::os::unix::fs::chown(&parent, Some(12345), None).unwrap();
        }
        let owner = parent.path().metadata().unwrap().uid();
        for mode in [0o755, 0o1777] {
            fs::set_permissions(&parent, fs::Permissions::from_mode(mode)).unwrap();
            check_ancestors_for_user(&child, owner.into()).unwrap();
            let error = check_ancestors_for_user(&child, (owner + 1).into()).unwrap_err();
            assert!(error.to_string().contains(&format!("(owner {owner}, ")), "{error}");
        }
    }
}
