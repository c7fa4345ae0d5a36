//! Key lists with damaged or unreadable files, and from other versions.

use serde_json::{Value, json};

use super::key_ring::KeyRing;
use super::keys::{KeyError, KeyFile, KeyLimits, KeyList, hash_key};
use super::revocation::run_while_revoked;

/// Returns `keys` without checksums, as earlier versions saved them, after `edit` of each record.
fn edit_old_list(keys: &KeyList, edit: impl Fn(&mut Value)) -> KeyList {
    let mut records: Value = serde_json::from_slice(&keys.to_json()).unwrap();
    for record in records.as_object_mut().unwrap().values_mut() {
        record.as_object_mut().unwrap().remove("checksum");
        edit(record);
    }
    serde_json::from_value(records).unwrap()
}

#[test]
fn flipped_bit_in_the_file_changes_no_record() {
    let directory = tempfile::tempdir().unwrap();
    let file = KeyFile::new(directory.path());
    file.update(|keys| keys.create_key("user1", None).and(keys.revoke_keys("user1"))).unwrap();
    file.update(|keys| keys.create_key("user1", Some("x-user"))).unwrap();
    let (expected, json) = (file.read().unwrap(), std::fs::read(file.get_path()).unwrap());
    for bit_index in 0..json.len() * 8 {
        let mut json = json.clone();
        json[bit_index / 8] ^= 1 << (bit_index % 8);
        if let Ok(keys) = serde_json::from_slice::<KeyList>(&json) {
            assert_eq!(keys, expected, "bit {bit_index}");
        }
    }
}

#[test]
fn merge_keeps_the_limits_that_one_copy_lacks_and_revokes_a_key_with_two_owners() {
    let (mut keys, limits) = (KeyList::default(), KeyLimits { is_monitoring_only: true, ..KeyLimits::default() });
    let key = keys.create_limited_key("user1", None, limits).unwrap();
    for (field, value, expected) in [("limits", json!({}), Some(limits)), ("name", json!("user3"), None)] {
        let mut other = edit_old_list(&keys, |record| record[field] = value.clone());
        assert_ne!(other.compute_digest(), keys.compute_digest());
        let mut merged = keys.clone();
        merged.merge(&other);
        other.merge(&keys);
        assert_eq!(merged, other);
        assert_eq!(merged.find_active_record(&key).map(|record| record.limits), expected);
    }
}

/// The file is unreadable once, and has the same inode, size and modification time afterwards.
#[test]
fn failed_read_of_the_file_is_repeated() {
    let directory = tempfile::tempdir().unwrap();
    let file = KeyFile::new(directory.path());
    let key = file.update(|keys| keys.create_key("alice", None)).unwrap();
    let ring = KeyRing::open(file.clone()).unwrap();
    file.update(|keys| keys.revoke_keys("alice")).unwrap();
    let json = std::fs::read(file.get_path()).unwrap();
    for (content, is_readable) in [(vec![0; json.len()], false), (json, true)] {
        std::fs::write(file.get_path(), content).unwrap();
        std::fs::File::open(file.get_path()).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        assert_eq!(matches!(file.read(), Err(KeyError::Corrupt { .. })), !is_readable);
        ring.reload_file();
        assert_eq!(ring.get_keys().find_active_record(&key).is_none(), is_readable);
    }
}

fn revoke_key(keys: &mut KeyList, key: &str) {
    keys.revoke_keys(&hash_key(key)[..12]).unwrap();
}

#[test]
fn key_from_a_stale_list_makes_no_later_rotation_cancel_requests() {
    let mut keys = KeyList::default();
    let first_key = keys.create_key("alice", None).unwrap();
    let mut stale_keys = keys.clone();
    let second_key = keys.create_key("alice", None).unwrap();
    revoke_key(&mut stale_keys, &first_key);
    stale_keys.create_key("alice", None).unwrap();
    keys.merge(&stale_keys);
    revoke_key(&mut keys, &second_key);
    assert_eq!(keys.compute_generation_limits().get("alice"), None);

    // A later revocation of the last key still covers all earlier requests, and no later one.
    for _ in 0..2 {
        let previous_generation = keys.find_latest_generation("alice");
        keys.revoke_keys("alice").and(keys.create_key("alice", None)).unwrap();
        let limit = keys.compute_generation_limits().remove("alice").map(|limit| limit.generation);
        assert!(limit > previous_generation);
        assert_eq!(limit, keys.find_latest_generation("alice"));
    }
}

#[test]
fn generation_starts_with_its_first_key_that_was_not_withdrawn() {
    let records =
        [(0, 10, true), (1, 0, true), (1, 20, true), (1, 30, false)].map(|(generation, time_s, is_revoked)| {
            let record =
                json!({"name": "alice", "generation": generation, "created_unix_s": time_s, "is_revoked": is_revoked});
            (time_s.to_string(), record)
        });
    let keys: KeyList = serde_json::from_value(Value::from_iter(records)).unwrap();
    let limit = keys.compute_generation_limits()["alice"];
    assert_eq!((limit.generation, limit.started_unix_s), (1, 20));
}

#[test]
fn corrupt_file_is_kept_and_makes_this_node_and_its_peers_require_a_key() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [file, peer_file] = directories.each_ref().map(|directory| KeyFile::new(directory.path()));
    std::fs::write(file.get_path(), "{").unwrap();
    let [ring, peer_ring] = [&file, &peer_file].map(|file| KeyRing::open(file.clone()).unwrap());
    assert!(!peer_ring.get_keys().has_had_keys());
    peer_ring.merge_peer_keys(&ring.get_keys().to_json());
    for (ring, file) in [(ring, file), (peer_ring, peer_file)] {
        ring.save_keys(&ring.get_keys()).unwrap();
        let keys = KeyRing::open(file).unwrap().get_keys();
        assert!(keys.has_had_keys());
        assert_eq!((keys.list_records().count(), keys.compute_generation_limits().len()), (0, 0));
    }
    let mut paths = std::fs::read_dir(&directories[0]).unwrap().map(|entry| entry.unwrap().path());
    let copy_path = paths.find(|path| path.to_string_lossy().contains("api-keys.corrupt-")).unwrap();
    assert_eq!(std::fs::read(copy_path).unwrap(), b"{");
}

#[tokio::test]
async fn cancellation_of_a_revoked_owner_stops_when_that_owner_gets_a_key() {
    let directory = tempfile::tempdir().unwrap();
    let file = KeyFile::new(directory.path());
    file.update(|keys| keys.create_key("alice", None).and(keys.revoke_keys("alice"))).unwrap();
    let ring = KeyRing::open(file.clone()).unwrap();
    let limits = ring.get_keys().compute_generation_limits();
    for (name, expected) in [("bob", Some(())), ("alice", None)] {
        let listing = async {
            file.update(|keys| keys.create_key(name, None)).unwrap();
            ring.reload_file();
            tokio::task::yield_now().await;
        };
        assert_eq!(run_while_revoked(&ring, &limits, listing).await, expected);
    }
}
