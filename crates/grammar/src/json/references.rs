//! Resolves the `$ref`s of one schema. Nothing is fetched.

use std::collections::{HashMap, HashSet};
use std::ptr;

use referencing::{Draft, Registry, uri};
use serde_json::Value;

use crate::schema::SchemaResult;

const UNRESOLVED_REFERENCE: &str = "has a `$ref` that does not resolve inside it";
const DEFAULT_URI: &str = "json-schema:///";

pub struct Document<'a> {
    pub root: &'a Value,
    pub draft: Draft,
    /// By the address of the schema that has the `$ref`.
    targets: HashMap<*const Value, &'a Value>,
}

impl<'a> Document<'a> {
    pub fn get_target(&self, schema: &Value) -> SchemaResult<&'a Value> {
        Ok(self.targets.get(&ptr::from_ref(schema)).ok_or(UNRESOLVED_REFERENCE)?)
    }

    pub fn list_targets(&self) -> impl Iterator<Item = &'a Value> {
        self.targets.values().copied()
    }
}

pub fn read_document<T>(schema: &Value, read: impl FnOnce(&Document) -> SchemaResult<T>) -> SchemaResult<T> {
    let draft = Draft::Draft202012.detect(schema);
    if draft == Draft::Unknown {
        return Err("has an unknown `$schema`".into());
    }
    let describe_error = |_| UNRESOLVED_REFERENCE;
    let resource = draft.create_resource_ref(schema);
    let root_uri = resource.id().unwrap_or(DEFAULT_URI);
    let registry = Registry::new().draft(draft).add(root_uri, resource).and_then(|builder| builder.prepare());
    let registry = registry.map_err(describe_error)?;
    let resolver = registry.resolver(uri::from_str(root_uri).map_err(describe_error)?);
    let (mut document, mut visited) = (Document { root: schema, draft, targets: HashMap::new() }, HashSet::new());
    let mut pending_schemas = vec![(schema, resolver)];
    while let Some((schema, resolver)) = pending_schemas.pop() {
        if !visited.insert(ptr::from_ref(schema)) {
            continue;
        }
        // An unused definition may have a reference that does not resolve.
        if let Some(Ok(resolved)) = schema["$ref"].as_str().map(|reference| resolver.lookup(reference)) {
            let (target, resolver, _) = resolved.into_inner();
            document.targets.insert(schema, target);
            pending_schemas.push((target, resolver));
        }
        // Clients mix the keywords of several drafts.
        for subschema in [Draft::Draft7, Draft::Draft202012].into_iter().flat_map(|draft| draft.subresources_of(schema))
        {
            let resolver = resolver.in_subresource(draft.create_resource_ref(subschema)).map_err(describe_error)?;
            pending_schemas.push((subschema, resolver));
        }
    }
    read(&document)
}
