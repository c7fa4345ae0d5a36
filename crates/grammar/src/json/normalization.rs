//! Rewrites a client's schema as draft 2020-12 for the validator.
//!
//! Clients mix drafts, and use OpenAPI's `nullable`. The result has no annotations or identifiers, and refers only to its
//! own `$defs`. Malformed and unsupported keywords are omitted: `build_graph` refuses those that apply to any value.

use std::collections::HashSet;
use std::ptr;

use indexmap::{IndexMap, IndexSet};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use super::formats::get_format_pattern;
use super::patterns::parse_pattern;
use super::references::{Document, read_document};
use super::shapes::parse_types;
use crate::schema::SchemaResult;

const COMBINATORS: [&str; 3] = ["allOf", "anyOf", "oneOf"];
const REFERENCE_PREFIX: &str = "#/$defs/";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NormalizedSchema {
    /// Text, since it may be nested more deeply than the parser of a definition allows.
    pub json: String,
    /// The most schemas that apply to one value, one inside the other.
    pub applicator_depth: usize,
}

pub fn normalize_schema(schema: &Value) -> SchemaResult<NormalizedSchema> {
    read_document(schema, |document| {
        let targets = document.list_targets().map(ptr::from_ref).collect();
        let mut normalizer = Normalizer { document, targets, definitions: IndexMap::new() };
        let (mut root, mut definitions) = (normalizer.add_definition(document.root), Vec::new());
        while let Some((_, &schema)) = normalizer.definitions.get_index(definitions.len()) {
            definitions.push(normalizer.convert_keywords(schema));
        }
        let mut depths = DepthCounter { definitions: &definitions, depths: vec![None; definitions.len()] };
        let applicator_depth = 1 + definitions.iter().map(|schema| depths.find_max_depth(schema)).max().unwrap_or(0);
        root["$defs"] =
            definitions.into_iter().enumerate().map(|(index, schema)| (index.to_string(), schema)).collect();
        Ok(NormalizedSchema { json: root.to_string(), applicator_depth })
    })
}

struct Normalizer<'a> {
    document: &'a Document<'a>,
    /// The addresses of the schemas that a `$ref` names. Each is written once.
    targets: HashSet<*const Value>,
    /// The index is the name in `$defs`.
    definitions: IndexMap<*const Value, &'a Value>,
}

impl<'a> Normalizer<'a> {
    /// Returns a reference to `schema`.
    fn add_definition(&mut self, schema: &'a Value) -> Value {
        json!({"$ref": format!("{REFERENCE_PREFIX}{}", self.definitions.insert_full(schema, schema).0)})
    }

    fn convert_subschema(&mut self, schema: &'a Value) -> Value {
        match self.targets.contains(&ptr::from_ref(schema)) {
            true => self.add_definition(schema),
            false => self.convert_keywords(schema),
        }
    }

    fn convert_keywords(&mut self, schema: &'a Value) -> Value {
        let Some(keywords) = schema.as_object() else { return (*schema != false).into() };
        let is_empty_union = ["type", "anyOf", "oneOf"].iter().any(|name| schema[name] == json!([]));
        let converted = match is_empty_union {
            true => false.into(),
            false => keywords.iter().filter_map(|(name, value)| self.convert_keyword(schema, name, value)).collect(),
        };
        if schema["nullable"] == true {
            Value::from_iter([("anyOf", vec![json!({"type": "null"}), converted])])
        } else {
            converted
        }
    }

    /// Returns `None` to omit the keyword `name` of `schema`.
    fn convert_keyword(&mut self, schema: &'a Value, name: &'a str, value: &'a Value) -> Option<(&'a str, Value)> {
        let converted = match (name, value) {
            ("const", _) | ("enum", Value::Array(_)) | ("pattern", Value::String(_)) => value.clone(),
            ("minimum" | "maximum" | "exclusiveMinimum" | "exclusiveMaximum", Value::Number(_)) => value.clone(),
            ("exclusiveMinimum", Value::Bool(true)) => schema["minimum"].as_number()?.clone().into(),
            ("exclusiveMaximum", Value::Bool(true)) => schema["maximum"].as_number()?.clone().into(),
            ("multipleOf", _) if value.as_f64()? > 0.0 => value.clone(),
            ("minLength" | "maxLength" | "minItems" | "maxItems" | "minProperties" | "maxProperties", _) => {
                (value.as_f64()? as u32).into()
            }
            ("format", Value::String(format)) => get_format_pattern(format).map(|_| value.clone())?,
            ("type", Value::String(_)) => parse_types(value).map(|_| value.clone())?,
            ("type", Value::Array(names)) => parse_types(value).and(remove_repeated_names(names))?,
            ("required", Value::Array(names)) => remove_repeated_names(names)?,
            ("$ref", _) => self.add_definition(self.document.get_target(schema).ok()?)[name].take(),
            ("prefixItems", _) if schema["items"].is_array() => return None,
            ("allOf" | "anyOf" | "oneOf" | "prefixItems" | "items", Value::Array(schemas)) => {
                let converted = schemas.iter().map(|schema| self.convert_subschema(schema)).collect();
                return (!schemas.is_empty())
                    .then_some((if name == "items" { "prefixItems" } else { name }, converted));
            }
            ("additionalItems", _) if schema["items"].is_array() => {
                return Some(("items", self.convert_subschema(value)));
            }
            ("items" | "additionalProperties", _) => self.convert_subschema(value),
            ("properties", Value::Object(schemas)) => self.convert_members(schemas, |name| Some(name.into())),
            ("patternProperties", Value::Object(schemas)) => {
                self.convert_members(schemas, |pattern| Some(parse_pattern(pattern)?.ok()?.to_string()))
            }
            _ => return None,
        };
        Some((name, converted))
    }

    fn convert_members(&mut self, schemas: &'a Map<String, Value>, convert_key: fn(&str) -> Option<String>) -> Value {
        schemas.iter().filter_map(|(key, schema)| Some((convert_key(key)?, self.convert_subschema(schema)))).collect()
    }
}

/// Returns `None` unless all `names` are strings.
fn remove_repeated_names(names: &[Value]) -> Option<Value> {
    Some(Value::from_iter(names.iter().map(Value::as_str).collect::<Option<IndexSet<_>>>()?))
}

/// Computes `NormalizedSchema::applicator_depth`.
struct DepthCounter<'a> {
    definitions: &'a [Value],
    /// The result of `count_applicators` for each definition.
    depths: Vec<Option<usize>>,
}

fn list_items<'a>(schema: &'a Value, names: &'a [&str]) -> impl Iterator<Item = &'a Value> {
    names.iter().filter_map(|name| schema[name].as_array()).flatten()
}

impl DepthCounter<'_> {
    /// Returns the depth for the value of `schema` itself.
    fn count_applicators(&mut self, schema: &Value) -> usize {
        let parse_index = |reference: &str| reference.strip_prefix(REFERENCE_PREFIX)?.parse::<usize>().ok();
        let target_depth = schema["$ref"].as_str().and_then(parse_index).and_then(|index| {
            if self.depths[index].is_none() {
                // A cycle finds this entry. The validator enters each of its definitions once for a value.
                self.depths[index] = Some(self.definitions.len());
                self.depths[index] = Some(self.count_applicators(&self.definitions[index]));
            }
            self.depths[index]
        });
        let depths = list_items(schema, &COMBINATORS).map(|schema| self.count_applicators(schema));
        1 + depths.chain(target_depth).max().unwrap_or(0)
    }

    /// Returns the largest depth of `schema` and of the schemas inside it.
    fn find_max_depth(&mut self, schema: &Value) -> usize {
        let maps = ["properties", "patternProperties"].into_iter().filter_map(|name| schema[name].as_object());
        (maps.flat_map(Map::values))
            .chain(["items", "additionalProperties"].into_iter().filter_map(|name| schema.get(name)))
            .chain(list_items(schema, &COMBINATORS))
            .chain(list_items(schema, &["prefixItems"]))
            .fold(self.count_applicators(schema), |depth, schema| depth.max(self.find_max_depth(schema)))
    }
}
