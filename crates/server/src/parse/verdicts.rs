//! Enforces `verdicts.toml`, so that no member of a nested object is dropped unless that file says so.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use serde::Deserialize;
use serde_json::Value;
use serde_json::value::RawValue;

use super::Endpoint;
use super::fields::Fields;
use crate::error::ApiError;

/// A longer name of an unknown member may be client text, and is not repeated.
const MAX_NAME_BYTE_COUNT: usize = 64;

/// (the first bytes that the JSON of a value may have, their description, member names). The parser reads these members from a
/// `Value`, where another type would count as an omitted member.
const MEMBER_TYPES: [(&[u8], &str, &[&str]); 4] = [
    (b"\"", "a string", &["description", "name", "namespace", "refusal", "syntax", "definition"]),
    (b"tf", "true or false", &["strict", "defer_loading", "prefix", "partial"]),
    (b"{", "an object", &["cache_control", "format"]),
    (
        b"\"[{",
        "a string, a block or an array of blocks",
        &["reasoning_content", "reasoning", "thinking", "reasoning_details", "thinking_blocks", "reasoning_items"],
    ),
];

static SHAPES: LazyLock<BTreeMap<String, Shape>> =
    LazyLock::new(|| toml::from_str(include_str!("verdicts.toml")).expect("verdicts.toml is valid"));

/// `verdicts.toml` describes the fields.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Shape {
    applied: Vec<String>,
    ignored: Vec<String>,
    restricted: BTreeMap<String, Vec<Value>>,
    nested: BTreeMap<String, String>,
    extends: Option<String>,
    variants: BTreeMap<String, String>,
    is_open: bool,
}

enum Verdict {
    Applied,
    Ignored,
    Restricted(&'static [Value]),
    Nested(&'static Shape),
}

impl Shape {
    fn list_ancestors(&'static self) -> impl Iterator<Item = &'static Self> {
        std::iter::successors(Some(self), |shape| Some(&SHAPES[shape.extends.as_ref()?]))
    }

    fn find_verdict(&'static self, name: &str) -> Option<Verdict> {
        self.list_ancestors().find_map(|shape| {
            let has_name = |names: &[String]| names.iter().any(|known| known == name);
            (shape.restricted.get(name).map(|values| Verdict::Restricted(values)))
                .or_else(|| Some(Verdict::Nested(&SHAPES[shape.nested.get(name)?])))
                .or_else(|| has_name(&shape.applied).then_some(Verdict::Applied))
                .or_else(|| (shape.is_open || has_name(&shape.ignored)).then_some(Verdict::Ignored))
        })
    }

    /// Checks an object, or each object of an array. The parser checks the types of most values.
    fn check_value(&'static self, value: &RawValue, path: String) -> Result<(), ApiError> {
        match value.get().as_bytes()[0] {
            b'{' => self.check_object(&Fields::parse_object(value, path.clone())?, &path),
            b'[' => {
                let elements: Vec<&RawValue> = serde_json::from_str(value.get()).expect("the value is an array");
                (0..)
                    .zip(elements)
                    .try_for_each(|(index, element)| self.check_value(element, format!("{path}[{index}]")))
            }
            _ => Ok(()),
        }
    }

    fn check_object(&'static self, object: &Fields, path: &str) -> Result<(), ApiError> {
        let (mut shape, has_variants) = (self, !self.variants.is_empty());
        if has_variants {
            let type_name = object.get_keyword("type")?.unwrap_or_default();
            let find_variant = |name: &str| self.list_ancestors().find_map(|shape| shape.variants.get(name));
            let variant = find_variant(&type_name).or_else(|| find_variant("*"));
            let create_error = || ApiError::unsupported_parameter(&object.get_path("type"), "omit the object");
            shape = &SHAPES[variant.ok_or_else(create_error)?];
        }
        for (name, value) in object.list_members().filter(|&(name, _)| !(has_variants && name == "type")) {
            match shape.find_verdict(name) {
                Some(Verdict::Restricted(neutral_values)) => check_restricted_member(object, name, neutral_values)?,
                Some(Verdict::Nested(shape)) => {
                    check_member_type(object, name)?;
                    shape.check_value(value, object.get_path(name))?;
                }
                Some(Verdict::Applied) => check_member_type(object, name)?,
                None if !is_empty_value(value) => return Err(create_unknown_member_error(path, name)),
                Some(Verdict::Ignored) | None => {}
            }
        }
        Ok(())
    }
}

/// Refuses the top-level parameters that `endpoint` does not support.
pub fn check_parameters(endpoint: Endpoint, body: &Fields) -> Result<(), ApiError> {
    body.list_members().try_for_each(|(name, _)| match SHAPES[endpoint.get_path()].find_verdict(name) {
        Some(Verdict::Restricted(neutral_values)) => check_restricted_member(body, name, neutral_values),
        _ => Ok(()),
    })
}

/// Refuses the unsupported and unknown members of nested objects. It follows the parser, whose errors are more specific.
pub fn check_nested_members(endpoint: Endpoint, body: &Fields) -> Result<(), ApiError> {
    for (name, _) in body.list_members() {
        if let Some(Verdict::Nested(shape)) = SHAPES[endpoint.get_path()].find_verdict(name)
            && let Some(value) = body.get_structured(name, "valid JSON")?
        {
            shape.check_value(value, name.into())?;
        }
    }
    Ok(())
}

/// Refuses a member that is repeated, or whose value is not empty and lacks its type in `MEMBER_TYPES`.
fn check_member_type(object: &Fields, name: &str) -> Result<(), ApiError> {
    let Some(value) = object.get_raw(name)?.filter(|value| !is_empty_value(value)) else { return Ok(()) };
    match MEMBER_TYPES.iter().find(|(.., names)| names.contains(&name)) {
        Some((first_bytes, expected, _)) if !first_bytes.contains(&value.get().as_bytes()[0]) => {
            Err(object.create_error(name, expected))
        }
        _ => Ok(()),
    }
}

fn check_restricted_member(object: &Fields, name: &str, neutral_values: &[Value]) -> Result<(), ApiError> {
    let value: Value = object.get_structured(name, "omitted")?.unwrap_or_default();
    let is_equal = |neutral: &Value| match (neutral, &value) {
        (Value::Number(neutral), Value::Number(number)) => neutral.as_f64() == number.as_f64(),
        (Value::String(neutral), Value::String(text)) if !neutral.is_empty() => {
            neutral.eq_ignore_ascii_case(text.trim())
        }
        _ => *neutral == value,
    };
    if neutral_values.iter().any(is_equal) {
        return Ok(());
    }
    let hint = neutral_values.first().map_or("omit it".into(), |neutral| format!("omit it or send {neutral}"));
    Err(ApiError::unsupported_parameter(&object.get_path(name), &hint))
}

fn is_empty_value(value: &RawValue) -> bool {
    matches!(value.get().as_bytes(), [b'"' | b'[' | b'{', inner @ .., _] if inner.trim_ascii().is_empty())
}

pub fn is_identifier(name: &str) -> bool {
    (1..=MAX_NAME_BYTE_COUNT).contains(&name.len())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_')
}

/// No message quotes the request, so only `param` has `name`.
fn create_unknown_member_error(path: &str, name: &str) -> ApiError {
    let message = format!("`{path}` has an unknown member, which would have no effect; omit the member in `param`");
    let parameter = if is_identifier(name) { format!("{path}.{name}") } else { path.into() };
    ApiError::invalid_body("unsupported_parameter", message).with_parameter(&parameter)
}

/// Returns the top-level parameters that `endpoint` does not support.
#[cfg(test)]
pub fn list_restricted_parameters(endpoint: Endpoint) -> impl Iterator<Item = String> {
    let is_restricted =
        move |name: &&String| matches!(SHAPES[endpoint.get_path()].find_verdict(name), Some(Verdict::Restricted(_)));
    SHAPES["body"].restricted.keys().filter(is_restricted).cloned()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_shape_is_defined_and_used_and_has_one_verdict_for_each_member() {
        let mut used_names = BTreeSet::from(Endpoint::ALL.map(Endpoint::get_path));
        for (shape_name, shape) in SHAPES.iter() {
            let references = shape.nested.values().chain(shape.variants.values()).chain(&shape.extends);
            used_names.extend(references.map(String::as_str));
            let mut member_names = BTreeSet::new();
            for name in
                shape.applied.iter().chain(&shape.ignored).chain(shape.restricted.keys()).chain(shape.nested.keys())
            {
                assert!(member_names.insert(name) && *name == name.to_ascii_lowercase(), "{shape_name}.{name}");
            }
        }
        assert_eq!(used_names, SHAPES.keys().map(String::as_str).collect());
    }
}
