//! What two nodes must have in common to work together. The handshake has already compared `PROTOCOL_VERSION`.

use super::handlers::RequestPurpose;
use super::wire::{Hello, Purpose, encode_frame};
use crate::formation::hash_bytes;

/// The (name, value) pairs that decide a node's tokens and replies. It is empty until the model is hashed.
pub type Identity = [(String, String)];

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Incompatibility {
    /// A node has no identity yet. The dialer repeats its attempt.
    Unknown,
    Mismatch(String),
}

/// Returns `Announcement::identity`, which is equal for two nodes without a `describe_identity_mismatch`.
pub(super) fn hash_identity(identity: &Identity) -> u64 {
    hash_bytes(&encode_frame(&identity))
}

/// `own` is the `Hello` that the accepting node would send.
pub(super) fn check_peer_compatibility(own: &Hello, peer: &Hello) -> Result<(), Incompatibility> {
    use RequestPurpose::{CopyStore, GroupSession, ListErased, Relay, SavedRequests, StoreRelay, Usage};
    let mismatch = match peer.purpose {
        // A node connects while it loads, so formation compares the identities later, by `hash_identity`.
        Purpose::Channel(_) | Purpose::Data | Purpose::Probe => {
            let (name, version, peer_name, peer_version) =
                (&own.name, own.applied_version, &peer.name, peer.applied_version);
            describe_file_mismatch((name, &own.membership_entries), (peer_name, &peer.membership_entries)).or_else(|| {
                (version != peer_version).then(|| {
                    format!("the applied configuration differs: {name} has {version}, and {peer_name} has {peer_version}")
                })
            })
        }
        // The peer is no member, but accepts calls or computes tokens.
        Purpose::Requests(Relay | StoreRelay | GroupSession) => {
            if own.identity.is_empty() || own.identity.len() != peer.identity.len() {
                return Err(Incompatibility::Unknown);
            }
            describe_identity_mismatch((&peer.name, &peer.identity), (&own.name, &own.identity))
        }
        Purpose::Requests(SavedRequests | Usage | CopyStore | ListErased)
        | Purpose::Command(_)
        | Purpose::Slices
        | Purpose::Configuration
        | Purpose::QueryApiKeys => None,
    };
    mismatch.map_or(Ok(()), |text| Err(Incompatibility::Mismatch(text)))
}

/// Takes two (node name, `ClusterConfig::list_membership_entries`), and names the first entry that differs.
pub fn describe_file_mismatch(first: (&str, &[String]), second: (&str, &[String])) -> Option<String> {
    [(first, second), (second, first)].into_iter().find_map(|((name, entries), (other_name, other_entries))| {
        let entry = entries.iter().find(|entry| !other_entries.contains(entry))?;
        Some(format!("the cluster file differs: {name} has \"{entry}\", and {other_name} does not"))
    })
}

/// Takes two (node name, identity), and names each part that differs.
pub fn describe_identity_mismatch(
    (name, identity): (&str, &Identity),
    (other_name, other_identity): (&str, &Identity),
) -> Option<String> {
    let pairs = identity.iter().zip(other_identity).filter(|(entry, other_entry)| entry != other_entry);
    let describe_pair = |((key, value), (_, other_value)): (&(String, String), &(String, String))| {
        format!("the {key} differs: {name} has {value}, and {other_name} has {other_value}")
    };
    let differences: Vec<_> = pairs.map(describe_pair).collect();
    (!differences.is_empty()).then(|| differences.join("; "))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_hello(name: &str, purpose: RequestPurpose, tokenizer_hash: Option<&str>) -> Hello {
        Hello {
            name: name.to_owned(),
            incarnation: 0,
            membership_entries: Vec::new(),
            applied_version: 0,
            purpose: Purpose::Requests(purpose),
            upgrade_state: Default::default(),
            oldest_key_ids: Vec::new(),
            origin_ids: Default::default(),
            identity: Vec::from_iter(tokenizer_hash.map(|hash| ("tokenizer hash".to_owned(), hash.to_owned()))),
            request_retention_s: 0,
        }
    }

    #[test]
    fn node_with_another_or_no_identity_neither_relays_nor_computes() {
        for purpose in [RequestPurpose::Relay, RequestPurpose::StoreRelay, RequestPurpose::GroupSession] {
            let check_hashes = |own_hash, peer_hash| {
                check_peer_compatibility(
                    &create_hello("ws0", purpose, own_hash),
                    &create_hello("ws1", purpose, peer_hash),
                )
            };
            let mismatch = "the tokenizer hash differs: ws1 has bb, and ws0 has aa".to_owned();
            assert_eq!(check_hashes(Some("aa"), Some("bb")), Err(Incompatibility::Mismatch(mismatch)));
            assert_eq!(check_hashes(Some("aa"), Some("aa")), Ok(()));
            for (own_hash, peer_hash) in [(Some("aa"), None), (None, Some("aa")), (None, None)] {
                assert_eq!(check_hashes(own_hash, peer_hash), Err(Incompatibility::Unknown));
            }
        }
    }
}
