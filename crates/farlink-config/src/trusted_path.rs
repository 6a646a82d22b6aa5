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
        // The owner can change the mode, and is exempt from the sticky bit.
        let owner = metadata.uid();
        let has_trusted_owner = owner == 0 || owner == user_id.as_raw() || is_unmapped_user(owner);
        let mode = Mode::from_raw_mode(metadata.mode());
        let is_writable = || {
            mode.contains(Mode::WOTH) || (mode.contains(Mode::WGRP) && !has_private_group(ancestor, &metadata, user_id))
        };
        if !has_trusted_owner || (!mode.contains(Mode::SVTX) && is_writable()) {
            let (path, mode) = (ancestor.display(), mode.as_raw_mode());
            return Err(io::Error::other(format!(
                "other users can rename the entries of {path} (owner {owner}, mode {mode:04o})"
            )));
        }
    }
    Ok(())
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
        && rustix::fs::getxattr(directory, "system.posix_acl_access", &mut [0u8; 0]).is_err()
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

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
