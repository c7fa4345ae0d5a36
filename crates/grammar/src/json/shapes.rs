//! Reads the keywords that restrict a value of each JSON type.

use indexmap::IndexSet;
use serde_json::{Map, Value};

use super::formats::{HOST_NAME_LENGTHS, get_format_pattern};
use super::graph::{Alternative, Condition, GraphBuilder, NodeId};
use super::numbers::list_number_ranges;
use super::strings::{add_constant_string, add_matching_string, add_string_of_length};
use crate::numbers::{Decimal, NumberRange};
use crate::schema::SchemaResult;
use crate::terminals::{CountRange, Terminal};

/// No reply reaches this length, so a larger maximum is no restriction.
const MAX_COUNT: u32 = 1 << 30;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum JsonType {
    Null,
    Boolean,
    Integer,
    /// Includes the integers.
    Number,
    String,
    Array,
    Object,
}

const TYPE_NAMES: [(&str, JsonType); 7] = [
    ("null", JsonType::Null),
    ("boolean", JsonType::Boolean),
    ("integer", JsonType::Integer),
    ("number", JsonType::Number),
    ("string", JsonType::String),
    ("array", JsonType::Array),
    ("object", JsonType::Object),
];

impl JsonType {
    pub fn from_value(value: &Value) -> Self {
        match value {
            Value::Null => Self::Null,
            Value::Bool(_) => Self::Boolean,
            Value::Number(number) if Decimal::from(number).is_integer() => Self::Integer,
            Value::Number(_) => Self::Number,
            Value::String(_) => Self::String,
            Value::Array(_) => Self::Array,
            Value::Object(_) => Self::Object,
        }
    }

    pub fn includes_type(self, other: Self) -> bool {
        self == other || (self, other) == (Self::Number, Self::Integer)
    }
}

/// A set of values of one type.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Shape {
    pub json_type: JsonType,
    /// It may lack some values of its type.
    pub is_restricted: bool,
    /// The strings that no substitute may change while the reply can still become one of them.
    pub protected_strings: Option<Terminal>,
    pub structure: Structure,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Structure {
    Scalar(Terminal),
    Number(Vec<NumberRange>),
    ConstantString(String),
    Array(ArrayShape),
    Object(ObjectShape),
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct ArrayShape {
    pub leading_items: Vec<NodeId>,
    pub further_items: NodeId,
    pub counts: CountRange,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct ObjectShape {
    pub properties: Vec<Property>,
    /// (keys, value) for each of `patternProperties`, without the names of `properties`.
    pub pattern_members: Vec<(Terminal, NodeId)>,
    /// The same for all other keys, if there are any.
    pub additional_member: Option<(Terminal, NodeId)>,
    pub counts: CountRange,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Property {
    pub name: String,
    pub value: NodeId,
    pub is_required: bool,
}

impl Shape {
    /// `has_value` answers the same question for a node.
    pub fn has_value(&self, mut has_value: impl FnMut(NodeId) -> bool) -> bool {
        match &self.structure {
            Structure::Scalar(_) | Structure::ConstantString(_) => true,
            Structure::Number(ranges) => !ranges.is_empty(),
            Structure::Array(ArrayShape { leading_items, further_items, counts }) => {
                let mut required_items = leading_items.iter().chain([further_items]).take(counts.min as usize);
                !counts.is_empty() && required_items.all(|&item| has_value(item))
            }
            Structure::Object(ObjectShape { properties, pattern_members, additional_member, counts }) => {
                let mut required = properties.iter().filter(|property| property.is_required);
                let (required_count, min_count) = (required.clone().count(), counts.min as usize);
                counts.contains_count(required_count.max(min_count))
                    && required.all(|property| has_value(property.value))
                    && (required_count >= min_count
                        || pattern_members.iter().chain(additional_member).any(|&(_, value)| has_value(value))
                        || properties.iter().filter(|property| has_value(property.value)).count() >= min_count)
            }
        }
    }
}

/// Treats `null` like an omitted keyword.
pub fn get_keyword<'a>(schema: &'a Value, name: &str) -> Option<&'a Value> {
    schema.get(name).filter(|value| !value.is_null())
}

/// Returns `None` if `schema` omits the keyword.
pub fn read_keyword<'a, T>(
    schema: &'a Value,
    name: &str,
    read: impl Fn(&'a Value) -> Option<T>,
) -> SchemaResult<Option<T>> {
    get_keyword(schema, name).map(|value| read(value).ok_or_else(|| format!("has an invalid `{name}`"))).transpose()
}

pub fn list_keyword_items<'a>(schema: &'a Value, name: &str) -> SchemaResult<&'a [Value]> {
    Ok(read_keyword(schema, name, Value::as_array)?.map_or(&[], Vec::as_slice))
}

pub fn parse_types(names: &Value) -> Option<Vec<JsonType>> {
    let parse_name = |name: &Value| Some(TYPE_NAMES.iter().find(|(known_name, _)| name == known_name)?.1);
    names.as_array().map_or(std::slice::from_ref(names), Vec::as_slice).iter().map(parse_name).collect()
}

impl<'a> Alternative<'a> {
    /// Returns the value of the keyword in each schema that has it.
    pub fn read_keywords<T>(&self, name: &str, read: impl Fn(&'a Value) -> Option<T>) -> SchemaResult<Vec<T>> {
        self.schemas.iter().filter_map(|schema| read_keyword(schema, name, &read).transpose()).collect()
    }

    fn has_any_keyword(&self, names: &str) -> bool {
        self.schemas.iter().any(|schema| names.split(' ').any(|name| get_keyword(schema, name).is_some()))
    }

    fn read_counts(&self, min_name: &str, max_name: &str, exact_count: Option<usize>) -> SchemaResult<CountRange> {
        let read_count =
            |value: &Value| Some(value.as_f64().filter(|count| *count >= 0.0 && count.fract() == 0.0)? as u32);
        let exact_count = exact_count.map(|count| count as u32);
        let min = self.read_keywords(min_name, read_count)?.into_iter().chain(exact_count).max();
        let max = self.read_keywords(max_name, read_count)?.into_iter().chain(exact_count).min();
        Ok(CountRange { min: min.unwrap_or(0).min(MAX_COUNT), max: max.filter(|&max| max < MAX_COUNT) })
    }
}

impl<'a> GraphBuilder<'a> {
    pub fn list_shapes(&mut self, alternative: &Alternative<'a>) -> SchemaResult<Vec<Shape>> {
        let mut type_lists = alternative.read_keywords("type", parse_types)?;
        let constant_type = alternative.constant.map(JsonType::from_value);
        type_lists.extend(constant_type.map(|json_type| vec![json_type]));
        let is_allowed =
            |json_type| type_lists.iter().all(|list| list.iter().any(|other| other.includes_type(json_type)));
        let mut shapes = Vec::new();
        for (_, json_type) in TYPE_NAMES {
            let is_redundant = json_type == JsonType::Integer && is_allowed(JsonType::Number);
            if is_allowed(json_type) && !is_redundant && constant_type.is_none_or(|other| other == json_type) {
                shapes.extend(self.create_shape(alternative, json_type)?);
            }
        }
        Ok(shapes)
    }

    fn create_shape(&mut self, alternative: &Alternative<'a>, json_type: JsonType) -> SchemaResult<Option<Shape>> {
        let create = |structure, is_restricted: bool| {
            let is_restricted = is_restricted || alternative.constant.is_some();
            Ok(Some(Shape { json_type, is_restricted, protected_strings: None, structure }))
        };
        let (any_value, mut restrictions) = match json_type {
            JsonType::Array => {
                let is_restricted = alternative.has_any_keyword("items prefixItems minItems maxItems");
                return create(Structure::Array(self.create_array(alternative)?), is_restricted);
            }
            JsonType::Object => {
                let keywords = "properties patternProperties additionalProperties required minProperties maxProperties";
                return create(
                    Structure::Object(self.create_object(alternative)?),
                    alternative.has_any_keyword(keywords),
                );
            }
            JsonType::Null => {
                let structure = Structure::Scalar(self.terminals.add_regex("null"));
                return Ok(Some(Shape { json_type, is_restricted: false, protected_strings: None, structure }));
            }
            JsonType::Boolean => (self.terminals.add_regex("true|false"), Vec::new()),
            JsonType::Integer | JsonType::Number => {
                let ranges = list_number_ranges(alternative, json_type == JsonType::Integer, self.rounded_integers)?;
                let keywords = "minimum maximum exclusiveMinimum exclusiveMaximum multipleOf";
                return create(Structure::Number(ranges), alternative.has_any_keyword(keywords));
            }
            JsonType::String => (
                add_string_of_length(self.terminals, CountRange::default()),
                self.list_string_restrictions(alternative)?,
            ),
        };
        let is_restricted = !restrictions.is_empty();
        restrictions.extend((!is_restricted).then_some(any_value));
        let terminal = self.terminals.add_intersection(restrictions);
        let structure = match alternative.constant {
            Some(value) if is_restricted && !self.terminals.matches_text(terminal, &value.to_string())? => {
                return Ok(None);
            }
            None if is_restricted && self.terminals.is_empty(terminal)? => return Ok(None),
            None => Structure::Scalar(terminal),
            Some(Value::String(text)) => Structure::ConstantString(text.clone()),
            Some(value) => Structure::Scalar(self.terminals.add_regex(value.to_string())),
        };
        let protected_strings = match (json_type, &structure) {
            (JsonType::String, Structure::Scalar(_)) => self.select_protected_strings(alternative, terminal)?,
            _ => None,
        };
        Ok(create(structure, is_restricted)?.map(|shape| Shape { protected_strings, ..shape }))
    }

    /// Without a `pattern` or `format`, only the shortest of `strings` are protected, so `maxLength` ends a longer one.
    fn select_protected_strings(
        &mut self,
        alternative: &Alternative<'a>,
        strings: Terminal,
    ) -> SchemaResult<Option<Terminal>> {
        if alternative.has_any_keyword("pattern format") {
            return Ok(Some(strings));
        }
        let min = alternative.read_counts("minLength", "maxLength", None)?.min;
        Ok((min > 0).then(|| add_string_of_length(self.terminals, CountRange { min, max: Some(min) })))
    }

    fn list_string_restrictions(&mut self, alternative: &Alternative<'a>) -> SchemaResult<Vec<Terminal>> {
        let mut restrictions = Vec::new();
        for pattern in alternative.read_keywords("pattern", Value::as_str)? {
            restrictions.push(add_matching_string(self.terminals, pattern)?);
        }
        for name in alternative.read_keywords("format", Value::as_str)? {
            let pattern = get_format_pattern(name).ok_or("has an unknown `format`")?;
            restrictions.push(add_matching_string(self.terminals, &pattern)?);
            restrictions.extend((name == "hostname").then(|| add_string_of_length(self.terminals, HOST_NAME_LENGTHS)));
        }
        let lengths = alternative.read_counts("minLength", "maxLength", None)?;
        restrictions.extend((lengths != CountRange::default()).then(|| add_string_of_length(self.terminals, lengths)));
        Ok(restrictions)
    }

    fn create_array(&mut self, alternative: &Alternative<'a>) -> SchemaResult<ArrayShape> {
        // (the schemas of the leading items, that of the further ones).
        let mut item_schemas = Vec::new();
        for &schema in &alternative.schemas {
            item_schemas.push(match &schema["items"] {
                // The form before draft 2020-12.
                Value::Array(leading) => (&leading[..], get_keyword(schema, "additionalItems")),
                _ => (list_keyword_items(schema, "prefixItems")?, get_keyword(schema, "items")),
            });
        }
        let constants = alternative.constant.and_then(Value::as_array);
        let lengths = item_schemas.iter().map(|(leading, _)| leading.len()).chain(constants.map(Vec::len));
        let leading_count = lengths.max().unwrap_or(0);
        let mut add_item = |index: usize| {
            let schemas = item_schemas.iter().filter_map(|&(leading, further)| leading.get(index).or(further));
            let constant = constants.and_then(|constants| constants.get(index));
            self.add_node(schemas.map(Condition::Schema).chain(constant.map(Condition::Constant)))
        };
        Ok(ArrayShape {
            leading_items: (0..leading_count).map(&mut add_item).collect::<SchemaResult<_>>()?,
            further_items: add_item(leading_count)?,
            counts: alternative.read_counts("minItems", "maxItems", constants.map(Vec::len))?,
        })
    }

    fn create_object(&mut self, alternative: &Alternative<'a>) -> SchemaResult<ObjectShape> {
        let constants = alternative.constant.and_then(Value::as_object);
        let list_keys = |maps: Vec<&'a Map<String, Value>>| maps.into_iter().flat_map(Map::keys).map(String::as_str);
        let read_names = |names: &'a Value| names.as_array()?.iter().map(Value::as_str).collect::<Option<Vec<_>>>();
        let required_names = alternative.read_keywords("required", read_names)?.into_iter().flatten();
        let required_names: IndexSet<_> = list_keys(Vec::from_iter(constants)).chain(required_names).collect();
        let names: IndexSet<_> = list_keys(alternative.read_keywords("properties", Value::as_object)?)
            .chain(required_names.clone())
            .collect();
        let patterns: IndexSet<_> =
            list_keys(alternative.read_keywords("patternProperties", Value::as_object)?).collect();
        let mut pattern_keys = Vec::new();
        for pattern in &patterns {
            let (keys, earlier_keys) =
                (add_matching_string(self.terminals, pattern)?, self.terminals.add_union(&pattern_keys[..]));
            let overlap = self.terminals.add_intersection([keys, earlier_keys]);
            if !self.terminals.is_empty(overlap)? {
                return Err("has `patternProperties` that overlap".into());
            }
            pattern_keys.push(keys);
        }
        // Returns the conditions on the value of a key that has `name` and matches `pattern`.
        let list_conditions = |name: Option<&str>, pattern: Option<&str>| {
            let mut conditions = Vec::new();
            for &schema in &alternative.schemas {
                let by_name = name.and_then(|name| schema["properties"].get(name));
                let by_pattern = pattern.and_then(|pattern| schema["patternProperties"].get(pattern));
                let otherwise =
                    get_keyword(schema, "additionalProperties").filter(|_| by_name.or(by_pattern).is_none());
                conditions.extend([by_name, by_pattern, otherwise].into_iter().flatten().map(Condition::Schema));
            }
            conditions.extend(name.and_then(|name| constants?.get(name)).map(Condition::Constant));
            conditions
        };
        let (mut properties, mut taken_keys, mut pattern_members) = (Vec::new(), Vec::new(), Vec::new());
        for name in names {
            let mut matching_pattern = None;
            for (&pattern, &keys) in patterns.iter().zip(&pattern_keys) {
                if self.terminals.matches_text(keys, &Value::from(name).to_string())? {
                    matching_pattern = Some(pattern);
                }
            }
            self.count_work(name.len())?;
            let value = self.add_node(list_conditions(Some(name), matching_pattern))?;
            properties.push(Property { name: name.into(), value, is_required: required_names.contains(name) });
            taken_keys.push(add_constant_string(self.terminals, name));
        }
        for (&pattern, &keys) in patterns.iter().zip(&pattern_keys) {
            let keys = self.terminals.add_difference(keys, &taken_keys);
            if !self.terminals.is_empty(keys)? {
                pattern_members.push((keys, self.add_node(list_conditions(None, Some(pattern)))?));
            }
        }
        let any_key = add_string_of_length(self.terminals, CountRange::default());
        let other_keys = self.terminals.add_difference(any_key, &[taken_keys, pattern_keys].concat());
        let additional_member = match patterns.is_empty() || !self.terminals.is_empty(other_keys)? {
            true => Some((other_keys, self.add_node(list_conditions(None, None))?)),
            false => None,
        };
        let counts = alternative.read_counts("minProperties", "maxProperties", constants.map(Map::len))?;
        Ok(ObjectShape { properties, pattern_members, additional_member, counts })
    }
}
