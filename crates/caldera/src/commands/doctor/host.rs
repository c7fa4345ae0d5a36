//! The settings of this machine that can expose client text, stop a node or change a token: encryption, swap, suspend and ECC.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};

use super::Findings;

/// Runs a program with its arguments, and returns its standard output.
type RunCommand<'a> = &'a dyn Fn(&[&str]) -> Result<String>;

pub fn run_command(arguments: &[&str]) -> Result<String> {
    let output = Command::new(arguments[0]).args(&arguments[1..]).output();
    let output = output.with_context(|| format!("cannot run {}", arguments[0]))?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{} failed: {}", arguments[0], message.trim());
    Ok(String::from_utf8(output.stdout)?)
}

/// Returns whether the file system of `path`, or the block device `path`, is on a dm-crypt volume.
fn is_encrypted(path: &str, run_command: RunCommand) -> Result<bool> {
    let device = match path.starts_with("/dev/") {
        true => path.to_owned(),
        false => run_command(&["findmnt", "--noheadings", "--nofsroot", "--output", "SOURCE", "--target", path])?,
    };
    let types = run_command(&["lsblk", "--inverse", "--list", "--noheadings", "--output", "TYPE", device.trim()])?;
    Ok(types.split_whitespace().any(|device_type| device_type == "crypt"))
}

fn find_data_problem(data_directory: &Path, run_command: RunCommand) -> Result<Option<String>> {
    let path = data_directory.ancestors().find(|path| path.exists()).unwrap_or(data_directory);
    Ok((!is_encrypted(&path.to_string_lossy(), run_command)?)
        .then(|| format!("{} holds client text, and is not on a dm-crypt volume", data_directory.display())))
}

fn find_swap_problem(run_command: RunCommand) -> Result<Option<String>> {
    let areas = run_command(&["swapon", "--show=NAME", "--noheadings"])?;
    for area in areas.lines().map(str::trim).filter(|area| !area.starts_with("/dev/zram")) {
        if !is_encrypted(area, run_command)? {
            return Ok(Some(format!(
                "the swap area {area} is not encrypted, and hibernation writes client text to it"
            )));
        }
    }
    Ok(None)
}

fn find_suspend_problem(run_command: RunCommand) -> Result<Option<String>> {
    let state = run_command(&["systemctl", "show", "--property=LoadState", "--value", "sleep.target"])?;
    Ok((state.trim() != "masked").then(|| "the machine may suspend, which stops its node".to_owned()))
}

/// udev reads the firmware's SMBIOS tables, which only root can.
fn find_memory_problem(run_command: RunCommand) -> Result<Option<String>> {
    let properties = run_command(&["udevadm", "info", "--query=property", "--path=/devices/virtual/dmi/id"])?;
    ensure!(properties.contains("MEMORY_ARRAY_"), "udev does not describe the memory");
    let has_ecc = properties.lines().any(|line| line.starts_with("MEMORY_ARRAY_EC_TYPE=") && line.ends_with(" ECC"));
    Ok((!has_ecc).then(|| "the firmware reports no ECC memory, so a flipped bit can give a wrong token".to_owned()))
}

pub(super) fn check_host(name: &str, data_directory: &Path, run_command: RunCommand, findings: &mut Findings) {
    let checks = [
        (
            find_data_problem(data_directory, run_command),
            "the data directory is encrypted",
            "move the data directory to a LUKS volume, unless the disk or file system encrypts it",
        ),
        (find_swap_problem(run_command), "no swap area is unencrypted", "encrypt the swap area, or remove it"),
        (find_suspend_problem(run_command), "suspend is disabled", "run `sudo systemctl mask sleep.target`"),
        (find_memory_problem(run_command), "the memory has ECC", "install ECC memory, and enable ECC in the firmware"),
    ];
    for (problem, expected_state, fix) in checks {
        match problem {
            Ok(None) => findings.add_success(name, expected_state),
            Ok(Some(problem)) => findings.add_warning(name, problem, fix),
            Err(error) => {
                findings.add_warning(name, format_args!("cannot tell whether {expected_state}: {error:#}"), fix)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ECC_PROPERTIES: &str = "MEMORY_ARRAY_EC_TYPE=Multi-bit ECC\nMEMORY_ARRAY_NUM_DEVICES=8\n";

    /// The root file system is on LVM in a LUKS volume, and `/dev/sdb1` is a plain partition.
    fn count_warnings(data_device: &str, swap_areas: &str, sleep_state: &str, memory_properties: &str) -> usize {
        let run_command = |arguments: &[&str]| {
            Ok(match (arguments[0], arguments[arguments.len() - 1]) {
                ("findmnt", "/swapfile") => "/dev/mapper/root\n",
                ("findmnt", _) => data_device,
                ("lsblk", "/dev/mapper/root") => "lvm\ncrypt\npart\ndisk\n",
                ("lsblk", "/dev/sdb1") => "part\ndisk\n",
                ("swapon", _) => swap_areas,
                ("systemctl", _) => sleep_state,
                ("udevadm", _) => memory_properties,
                _ => anyhow::bail!("not a block device"),
            }
            .to_owned())
        };
        let mut findings = Findings::default();
        check_host("ws1", Path::new("/var/lib/caldera/ws1"), &run_command, &mut findings);
        findings.warning_count
    }

    #[test]
    fn each_unsafe_or_unknown_setting_gives_one_warning() {
        assert_eq!(count_warnings("/dev/mapper/root\n", "/swapfile\n/dev/zram0\n", "masked\n", ECC_PROPERTIES), 0);
        assert_eq!(count_warnings("/dev/sdb1\n", "", "masked\n", ECC_PROPERTIES), 1);
        assert_eq!(count_warnings("tank/data\n", "", "masked\n", ECC_PROPERTIES), 1);
        assert_eq!(count_warnings("/dev/mapper/root\n", "/swapfile\n/dev/sdb1\n", "masked\n", ECC_PROPERTIES), 1);
        assert_eq!(count_warnings("/dev/mapper/root\n", "", "loaded\n", ECC_PROPERTIES), 1);
        for properties in ["MEMORY_ARRAY_NUM_DEVICES=8\n", "MEMORY_ARRAY_EC_TYPE=Parity\n", "SUBSYSTEM=dmi\n"] {
            assert_eq!(count_warnings("/dev/mapper/root\n", "", "masked\n", properties), 1, "{properties}");
        }
    }
}
