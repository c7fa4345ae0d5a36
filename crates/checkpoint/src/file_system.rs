//! Decides whether the attributes of a file identify its content across restarts.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;

/// Their server sets the timestamps, also if the client mounts them read-only.
const NETWORK_FILE_SYSTEM_TYPES: [&str; 7] = ["9p", "ceph", "cifs", "lustre", "nfs", "nfs4", "smb3"];

/// Returns the ID of the file system of `file`, or `None` for a read-only image. The builder of an image chooses its ID,
/// inode numbers and timestamps, and a reproducible build makes them equal for all contents.
pub(crate) fn get_file_system_id(file: &File) -> io::Result<Option<u64>> {
    let device = file.metadata()?.dev() as rustix::fs::Dev;
    let device_number = format!("{}:{}", rustix::fs::major(device), rustix::fs::minor(device));
    let mount_table = if cfg!(target_os = "linux") { std::fs::read("/proc/self/mountinfo")? } else { Vec::new() };
    let is_image = is_read_only_image(&String::from_utf8_lossy(&mount_table), &device_number);
    Ok((!is_image).then_some(rustix::fs::fstatvfs(file)?.f_fsid))
}

/// `mount_table` has the format of `/proc/self/mountinfo`. Only the options of the superblock count, because systemd
/// gives a service read-only mounts of writable file systems.
fn is_read_only_image(mount_table: &str, device_number: &str) -> bool {
    let mounts = mount_table.lines().filter(|line| line.split(' ').nth(2) == Some(device_number));
    mounts.filter_map(|line| line.split_once(" - ")).any(|(_, superblock)| {
        let fields = Vec::from_iter(superblock.split(' '));
        matches!(fields[..], [file_system_type, _source, options]
            if options.split(',').next() == Some("ro") && !NETWORK_FILE_SYSTEM_TYPES.contains(&file_system_type))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_local_read_only_superblock_is_an_image() {
        let mount_table = "\
            28 1 254:1 / / ro,relatime shared:1 - ext4 /dev/vda1 rw,errors=remount-ro\n\
            61 28 7:0 / /srv/model\\040a ro,relatime - ext4 /dev/loop0 ro\n\
            62 28 7:1 / /srv/b ro,relatime shared:7 master:2 - squashfs /dev/loop1 ro,errors=continue\n\
            63 28 0:52 / /srv/c ro,relatime - nfs4 files:/models ro,vers=4.2\n\
            64 28 7:10 / /srv/d rw,relatime - ext4 /dev/loop10 rw\n";
        let device_numbers = ["254:1", "7:0", "7:1", "0:52", "7:10", "8:0"];
        let images = device_numbers.into_iter().filter(|number| is_read_only_image(mount_table, number));
        assert_eq!(Vec::from_iter(images), ["7:0", "7:1"]);
    }
}
