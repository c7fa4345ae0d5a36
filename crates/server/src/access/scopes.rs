//! Cache scopes, in which the administrator lets several owners share cached prompts. See journal/cache-scopes.md.

use std::collections::BTreeMap;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::keys::KeyError;

pub(super) const MAX_SCOPE_BYTE_COUNT: usize = 256;
/// Even, and far above what failed commands add to a count between two confirmed ones.
const CONFIRMATION_INCREMENT: u32 = 1024;

/// `NAME` for all requests of a key, `LABEL=VALUE` for those with that label, or `LABEL=*` for one scope for each value.
#[derive(Clone, Debug)]
pub struct ScopeName(String);

impl FromStr for ScopeName {
    type Err = KeyError;

    fn from_str(text: &str) -> Result<Self, KeyError> {
        let parts = Vec::from_iter(text.splitn(2, '=').map(str::trim));
        let is_valid = text.len() <= MAX_SCOPE_BYTE_COUNT
            && parts.iter().all(|part| !part.is_empty() && !part.contains(char::is_control));
        is_valid.then(|| Self(parts.join("="))).ok_or(KeyError::InvalidScope)
    }
}

/// By scope, a count that each grant, withdrawal and confirmation raises, and that is odd while the key has the scope. A merge
/// takes the maximum. A scope with an even count appears as its `hash_scope`, because its name may be that of a deleted matter.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScopeGrants(BTreeMap<String, u32>);

/// No scope's name has a control character, so none starts with this.
const HASH_PREFIX: char = '\u{1}';

/// Returns `scope` unchanged if it is already a hash.
fn hash_scope(scope: &str) -> String {
    match scope.starts_with(HASH_PREFIX) {
        true => scope.into(),
        false => format!("{HASH_PREFIX}{}", blake3::hash(scope.as_bytes())),
    }
}

impl ScopeGrants {
    fn get_count(&self, scope: &str) -> u32 {
        self.0.get(scope).or_else(|| self.0.get(&hash_scope(scope))).copied().unwrap_or(0)
    }

    fn increase_count(&mut self, scope: &str, increment: u32) {
        self.merge_grants(&Self([(scope.into(), self.get_count(scope) + increment)].into()));
    }

    /// Returns whether no scope was ever granted.
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn list_scopes(&self) -> impl Iterator<Item = &str> {
        self.0.iter().filter(|(_, change_count)| *change_count % 2 == 1).map(|(scope, _)| scope.as_str())
    }

    fn has_scope(&self, scope: &str) -> bool {
        self.0.get(scope).is_some_and(|change_count| change_count % 2 == 1)
    }

    /// Also true after a withdrawal.
    pub fn has_had_scope(&self, ScopeName(scope): &ScopeName) -> bool {
        self.get_count(scope) > 0
    }

    fn find_default_scope(&self) -> Option<&str> {
        self.list_scopes().find(|scope| !scope.contains('='))
    }

    /// Returns whether that was a change.
    pub(super) fn set_scope(
        &mut self,
        name @ ScopeName(scope): &ScopeName,
        is_granted: bool,
    ) -> Result<bool, KeyError> {
        let wildcard = scope.split_once('=').map(|(name, _)| format!("{name}=*"));
        if let Some(wildcard) = wildcard.filter(|wildcard| !is_granted && wildcard != scope && self.has_scope(wildcard))
        {
            return Err(KeyError::WildcardScope(wildcard));
        }
        if let Some(other) =
            self.find_default_scope().filter(|other| is_granted && other != scope && !scope.contains('='))
        {
            return Err(KeyError::SecondDefaultScope(other.into()));
        }
        Ok(self.toggle_scope(name, is_granted))
    }

    /// `set_scope` without its checks.
    pub(super) fn toggle_scope(&mut self, scope: &ScopeName, is_granted: bool) -> bool {
        let is_change = self.is_granted(scope) != is_granted;
        if is_change {
            self.increase_count(&scope.0, 1);
        }
        is_change
    }

    /// Makes the state of `scope`, which a group has confirmed, prevail over the unconfirmed changes on any absent node.
    pub(super) fn confirm_state(&mut self, ScopeName(scope): &ScopeName) {
        self.increase_count(scope, CONFIRMATION_INCREMENT);
    }

    pub(super) fn is_granted(&self, ScopeName(scope): &ScopeName) -> bool {
        self.has_scope(scope)
    }

    /// Also hashes the names of withdrawn scopes, which versions before 0.8.0 kept.
    pub(super) fn merge_grants(&mut self, other: &Self) {
        let mut latest_entries = BTreeMap::new();
        for (scope, &count) in self.0.iter().chain(&other.0) {
            let entry = latest_entries.entry(hash_scope(scope)).or_insert((count, scope));
            *entry = (count, scope).max(*entry);
        }
        let select_name = |(hash, (count, scope)): (String, (u32, &String))| {
            (if count % 2 == 1 { scope.clone() } else { hash }, count)
        };
        self.0 = latest_entries.into_iter().map(select_name).collect();
    }

    /// Returns the scope of a request with `labels`: that of its first granted label by name, or else the default one.
    pub fn select_scope(&self, labels: &BTreeMap<String, String>) -> Option<String> {
        // The label `a=b` with the value `c` must not select the scope of `a` with the value `b=c`.
        let mut labels = labels.iter().filter(|(name, _)| !name.contains('='));
        let label_scope = labels.find_map(|(name, value)| {
            let scope = format!("{name}={value}");
            (self.has_scope(&scope) || self.has_scope(&format!("{name}=*"))).then_some(scope)
        });
        label_scope.or_else(|| self.find_default_scope().map(String::from))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_grants(scopes: &[&str]) -> ScopeGrants {
        let mut grants = ScopeGrants::default();
        scopes.iter().for_each(|scope| assert!(grants.set_scope(&scope.parse().unwrap(), true).unwrap()));
        grants
    }

    #[test]
    fn label_selects_only_a_granted_scope() {
        let grants = create_grants(&[" matter = P=1 ", "client=*", "team"]);
        for (name, value, expected) in [
            ("matter", "P=1", "matter=P=1"),
            ("matter", "p=1", "team"),
            ("matter", "*", "team"),
            ("matter=P", "1", "team"),
            ("client", "A", "client=A"),
        ] {
            assert_eq!(grants.select_scope(&[(name.into(), value.into())].into()).unwrap(), expected);
        }
        assert_eq!(create_grants(&["matter=*"]).select_scope(&BTreeMap::new()), None);
        assert!(grants.clone().set_scope(&"other".parse().unwrap(), true).is_err());
        assert!(["", "=a", "a= ", "a\nb", &"a".repeat(257)].iter().all(|text| text.parse::<ScopeName>().is_err()));
    }

    #[test]
    fn withdrawn_scope_of_version_0_7_0_loses_its_name_and_keeps_its_count() {
        let mut grants: ScopeGrants = serde_json::from_str(r#"{"matter=Acme": 2, "team": 1}"#).unwrap();
        grants.merge_grants(&create_grants(&["matter=Acme"]));
        assert!(!serde_json::to_string(&grants).unwrap().contains("Acme"));
        assert_eq!(Vec::from_iter(grants.list_scopes()), ["team"]);
        grants.set_scope(&"matter=Acme".parse().unwrap(), true).unwrap();
        assert_eq!(serde_json::to_string(&grants).unwrap(), r#"{"matter=Acme":3,"team":1}"#);
    }

    #[test]
    fn old_copy_undoes_no_withdrawal_and_no_later_grant() {
        let (mut grants, mut old_copies) = (ScopeGrants::default(), Vec::new());
        for is_granted in [true, false, true, false] {
            old_copies.push(grants.clone());
            grants.set_scope(&"team".parse().unwrap(), is_granted).unwrap();
            for mut old_copy in old_copies.clone() {
                grants.merge_grants(&old_copy);
                old_copy.merge_grants(&grants);
                assert_eq!((&old_copy, grants.has_scope("team")), (&grants, is_granted));
            }
        }
    }
}
