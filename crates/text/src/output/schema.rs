//! The JSON types that tool schemas allow for each argument, for formats that write values without quotes.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Map, Value};

use super::literal::{JSON_OPENING_DELIMITERS, normalize_literal};

/// A set of JSON types. The bits are saved with requests.
type TypeSet = u8;
const NULL: TypeSet = 1;
const BOOLEAN: TypeSet = 2;
const INTEGER: TypeSet = 4;
/// A number with a fraction or an exponent.
const FLOAT: TypeSet = 8;
const STRING: TypeSet = 16;
const ARRAY: TypeSet = 32;
const OBJECT: TypeSet = 64;
const ANY: TypeSet = 127;
/// Strings other than those of `enum` and `const`. Only `resolve_types` uses this bit.
const FREE_STRING: TypeSet = 128;
const UNRESTRICTED: TypeSet = ANY | FREE_STRING;

/// Bounds the recursion through a chain of references.
const MAX_SCHEMA_DEPTH: usize = 128;
/// Bounds the subschemas and the bytes of constants that are searched for one function, whose properties may share them.
const MAX_CONSTANT_SEARCH_COST: usize = 1 << 16;

/// By function name. Its size is linear in that of the tools.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ToolTypes(BTreeMap<String, FunctionTypes>);

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
struct FunctionTypes {
    properties: BTreeMap<String, TypeSet>,
    additional_properties: TypeSet,
    /// By key: the strings of `enum` and `const` that spell another type that the argument allows.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    string_constants: BTreeMap<String, Vec<String>>,
    /// The keys that allow arrays or objects, and strings only as constants that do not start like those.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    json_or_constant_keys: BTreeSet<String>,
    /// Set by version 0.6.0: the tool lacks `strict`, so its grammar may allow any object, in which a declared key can repeat.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_schema_optional: bool,
}

impl ToolTypes {
    /// `tools` has the form of the request parameter.
    pub fn from_tools(tools: &[Value]) -> Self {
        let resolve_function = |function: &Value| {
            let mut resolver = SchemaResolver { root: &function["parameters"], resolved_types: HashMap::new() };
            Some((function["name"].as_str()?.to_owned(), resolver.resolve_parameters()))
        };
        Self(tools.iter().filter_map(|tool| resolve_function(&tool["function"])).collect())
    }

    pub(super) fn allows_json_like_string(&self, function: &str, key: &str) -> bool {
        self.get_types(function, key) & STRING != 0
            && self.0.get(function).is_none_or(|types| !types.json_or_constant_keys.contains(key))
    }

    pub(super) fn has_function(&self, function: &str) -> bool {
        self.0.contains_key(function)
    }

    pub(super) fn forbids_repeated_key(&self, function: &str, key: &str) -> bool {
        self.0.get(function).is_some_and(|types| !types.is_schema_optional && types.properties.contains_key(key))
    }

    fn get_types(&self, function: &str, key: &str) -> TypeSet {
        self.0.get(function).map_or(ANY, |types| *types.properties.get(key).unwrap_or(&types.additional_properties))
    }

    /// Converts the unquoted `text` of an argument to JSON. It is a string if the schema allows strings and does not
    /// allow the type that `text` spells, or if it is a string of an `enum`. `writes_python` says that the template prints
    /// `True` for `true`.
    pub fn convert_argument(&self, function: &str, key: &str, text: &str, writes_python: bool) -> Box<RawValue> {
        let types = self.get_types(function, key);
        let constants = self.0.get(function).and_then(|types| types.string_constants.get(key));
        let is_constant = constants.is_some_and(|constants| constants.iter().any(|constant| constant == text));
        let allows_string = types & STRING != 0;
        let keyword = ["true", "false", "null"].into_iter().find(|keyword| text.trim().eq_ignore_ascii_case(keyword));
        let literal = keyword.filter(|_| !allows_string).unwrap_or(text);
        (normalize_literal(literal, writes_python || !allows_string))
            .and_then(|json| RawValue::from_string(json).ok())
            .filter(|value| !allows_string || get_literal_type(value.get()) & types & !STRING != 0)
            .filter(|_| !is_constant)
            .unwrap_or_else(|| to_raw_value(text).expect("a string is valid JSON"))
    }
}

fn get_literal_type(json: &str) -> TypeSet {
    match json.as_bytes()[0] {
        b'n' => NULL,
        b't' | b'f' => BOOLEAN,
        b'"' => STRING,
        b'[' => ARRAY,
        b'{' => OBJECT,
        _ if json.contains(['.', 'e', 'E']) => FLOAT,
        _ => INTEGER,
    }
}

fn spells_other_type(text: &str, types: TypeSet) -> bool {
    let value = normalize_literal(text, true).and_then(|json| RawValue::from_string(json).ok());
    value.is_some_and(|value| get_literal_type(value.get()) & types & !STRING != 0)
}

fn get_value_type(value: &Value) -> TypeSet {
    match value {
        Value::Null => NULL,
        Value::Bool(_) => BOOLEAN,
        Value::Number(number) if number.is_f64() => INTEGER | FLOAT,
        Value::Number(_) => INTEGER,
        Value::String(_) => STRING,
        Value::Array(_) => ARRAY,
        Value::Object(_) => OBJECT,
    }
}

/// Also accepts Python's names, which handwritten tools often have.
fn parse_type_name(name: &Value) -> TypeSet {
    match name.as_str().unwrap_or_default().trim().to_ascii_lowercase().as_str() {
        "null" => NULL,
        "boolean" | "bool" => BOOLEAN,
        "integer" | "int" => INTEGER,
        "number" | "float" => INTEGER | FLOAT,
        "string" | "str" => STRING | FREE_STRING,
        "array" | "list" => ARRAY,
        "object" | "dict" => OBJECT,
        _ => UNRESTRICTED,
    }
}

/// Returns the union of the types of `items`, or `UNRESTRICTED` if `items` is not an array.
fn unite_types<'a>(items: &'a Value, get_types: impl FnMut(&'a Value) -> TypeSet) -> TypeSet {
    items.as_array().map_or(UNRESTRICTED, |items| items.iter().map(get_types).fold(0, |union, types| union | types))
}

/// Resolves the schemas of one function, and visits each once.
struct SchemaResolver<'a> {
    root: &'a Value,
    /// By the address of the schema.
    resolved_types: HashMap<*const Value, TypeSet>,
}

impl<'a> SchemaResolver<'a> {
    /// Only a JSON pointer into the function's own `parameters` resolves.
    fn find_reference(&self, schema: &Value) -> Option<&'a Value> {
        self.root.pointer(schema["$ref"].as_str()?.strip_prefix('#')?)
    }

    /// Unites what the root and its subschemas say about each property, since any alternative may apply.
    fn resolve_parameters(&mut self) -> FunctionTypes {
        let (mut properties, mut additional_properties) = (BTreeMap::new(), ANY);
        let (mut string_constants, mut search_cost) = (BTreeMap::<String, Vec<String>>::new(), 0);
        let mut is_json_or_constant = BTreeMap::new();
        let (mut pending_schemas, mut visited_schemas) = (vec![self.root], HashSet::new());
        while let Some(schema) = pending_schemas.pop() {
            if !visited_schemas.insert(std::ptr::from_ref(schema)) {
                continue;
            }
            for (key, property) in schema["properties"].as_object().into_iter().flatten() {
                let types = self.resolve_argument_types(property);
                let constants = self.list_union_constants(property, types, &mut search_cost);
                *is_json_or_constant.entry(key).or_insert(true) &= types & (ARRAY | OBJECT) != 0
                    && self.resolve_types(property, 0) & (STRING | FREE_STRING) == STRING
                    && search_cost < MAX_CONSTANT_SEARCH_COST
                    && !constants.iter().any(|constant| constant.trim_start().starts_with(JSON_OPENING_DELIMITERS));
                for constant in constants.into_iter().filter(|constant| spells_other_type(constant, types)) {
                    string_constants.entry(key.clone()).or_default().push(constant.into());
                }
                if types != ANY {
                    *properties.entry(key.clone()).or_default() |= types;
                } else {
                    properties.entry(key.clone()).or_default();
                }
            }
            let patterns = schema["patternProperties"].as_object().into_iter().flat_map(Map::values);
            additional_properties &=
                (patterns.chain([&schema["additionalProperties"]]).filter(|other| **other != false))
                    .map(|other| self.resolve_argument_types(other))
                    .reduce(|union, types| union | types)
                    .unwrap_or(ANY);
            pending_schemas.extend(self.list_subschemas(schema));
        }
        // An empty set means that no schema constrains the value, or that the constraints contradict each other.
        properties
            .values_mut()
            .chain([&mut additional_properties])
            .filter(|types| **types == 0)
            .for_each(|types| *types = ANY);
        let json_or_constant_keys =
            is_json_or_constant.into_iter().filter(|&(_, is_member)| is_member).map(|(key, _)| key.clone()).collect();
        FunctionTypes {
            properties,
            additional_properties,
            string_constants,
            json_or_constant_keys,
            is_schema_optional: false,
        }
    }

    /// Returns the schemas that apply, or may apply, to the same value as `schema`.
    fn list_subschemas(&self, schema: &'a Value) -> Vec<&'a Value> {
        let combined = ["allOf", "anyOf", "oneOf"].iter().filter_map(|name| schema[name].as_array()).flatten();
        self.find_reference(schema).into_iter().chain(combined).collect()
    }

    /// Returns the string constants of `property` if its `types` also have another type.
    fn list_union_constants(&self, property: &'a Value, types: TypeSet, search_cost: &mut usize) -> Vec<&'a str> {
        let (mut pending_schemas, mut visited_schemas, mut constants) = (vec![property], HashSet::new(), Vec::new());
        let is_mixed = types & STRING != 0 && types != STRING;
        while is_mixed
            && *search_cost < MAX_CONSTANT_SEARCH_COST
            && let Some(schema) = pending_schemas.pop()
        {
            *search_cost += 1;
            if visited_schemas.insert(std::ptr::from_ref(schema)) {
                for constant in schema["enum"].as_array().into_iter().flatten().chain(schema.get("const")) {
                    *search_cost += 1 + constant.as_str().map_or(0, str::len);
                    constants.extend(constant.as_str());
                }
                pending_schemas.extend(self.list_subschemas(schema));
            }
        }
        constants
    }

    /// An integer may be written as `1.5e6`, unless that text is also a valid string.
    fn resolve_argument_types(&mut self, schema: &'a Value) -> TypeSet {
        let types = self.resolve_types(schema, 0);
        if types & (INTEGER | STRING | FREE_STRING) == INTEGER | STRING { types | FLOAT } else { types & ANY }
    }

    fn resolve_types(&mut self, schema: &'a Value, depth: usize) -> TypeSet {
        if !schema.is_object() || depth > MAX_SCHEMA_DEPTH {
            return UNRESTRICTED;
        }
        if let Some(&types) = self.resolved_types.get(&std::ptr::from_ref(schema)) {
            return types;
        }
        // A cycle finds this entry.
        self.resolved_types.insert(schema, UNRESTRICTED);
        let type_names = &schema["type"];
        let mut types =
            if type_names.is_array() { unite_types(type_names, parse_type_name) } else { parse_type_name(type_names) };
        types &=
            unite_types(&schema["enum"], get_value_type) & schema.get("const").map_or(UNRESTRICTED, get_value_type);
        for name in ["anyOf", "oneOf"] {
            types &= unite_types(&schema[name], |alternative| self.resolve_types(alternative, depth + 1));
        }
        for subschema in schema["allOf"].as_array().into_iter().flatten().chain(self.find_reference(schema)) {
            types &= self.resolve_types(subschema, depth + 1);
        }
        // OpenAPI's form of a union with null.
        if schema["nullable"] == true {
            types |= NULL;
        }
        self.resolved_types.insert(schema, types);
        types
    }
}
