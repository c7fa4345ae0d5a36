//! Selects saved requests by the names of API keys.
//!
//! Version 0.4.0 saved only a hash of the owner, which for a gateway is that of NAME/USER. If that owner is no
//! other key, the request belongs to one of the gateways. Only a later request of the same user tells which.

use caldera_requests::{ANONYMOUS_OWNER, Owner, RequestFilter};

use crate::KeyList;

impl KeyList {
    /// Returns the name of each key of a gateway, including revoked ones.
    pub fn list_gateway_names(&self) -> Vec<String> {
        let records = self.list_records().filter(|(_, record)| record.identity_header.is_some());
        records.map(|(_, record)| record.name.clone()).collect()
    }

    /// A request of version 0.4.0 whose gateway is unknown matches only if `identities` names every gateway.
    pub fn create_identity_filter(&self, identities: Vec<String>) -> RequestFilter {
        let gateway_names = self.list_gateway_names();
        let has_gateway = gateway_names.iter().any(|name| identities.contains(name));
        let has_every_gateway = gateway_names.iter().all(|name| identities.contains(name));
        let names = self.list_records().map(|(_, record)| record.name.as_str()).chain([ANONYMOUS_OWNER]);
        let non_gateway_owners = has_gateway.then(|| names.map(|name| Owner::from_identity(name.as_bytes())).collect());
        RequestFilter { identities, non_gateway_owners, has_every_gateway, ..RequestFilter::default() }
    }
}
