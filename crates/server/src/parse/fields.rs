//! Typed access to the members of a JSON object.
//!
//! Errors from `serde_json` quote the offending value, so they are discarded. Each error here is built from a parameter
//! name and a description of what is expected, both of which come from this crate.

use std::borrow::Cow;
use std::fmt;
use std::ops::RangeInclusive;

use serde::de::{self, Deserialize, Deserializer, MapAccess, Visitor};
use serde_json::Value;
use serde_json::value::RawValue;

use crate::error::ApiError;
use crate::limits::{MAX_MEMBER_COUNT, MAX_NESTING_DEPTH, MAX_VALUE_COUNT};

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// An object whose members are not parsed yet. Names ignore letter case, and `null` equals an omitted member.
pub struct Fields<'a> {
    /// Such as `stream_options.`, or empty for the body.
    prefix: String,
    members: Vec<(String, &'a RawValue)>,
}

impl<'a> Fields<'a> {
    pub fn parse_body(body: &'a [u8]) -> Result<Self, ApiError> {
        let body = body.strip_prefix(BYTE_ORDER_MARK).unwrap_or(body);
        let text = str::from_utf8(body).map_err(|error| {
            ApiError::invalid_body("invalid_json", format!("the body is not UTF-8 at byte {}", error.valid_up_to()))
        })?;
        if measure_structure(body).max_depth > MAX_NESTING_DEPTH {
            let message = format!("the body nests more than {MAX_NESTING_DEPTH} arrays and objects");
            return Err(ApiError::invalid_body("nesting_too_deep", message));
        }
        let Members(members) = serde_json::from_str(text).map_err(|error| {
            let message = if error.is_data() {
                format!("the body must be a JSON object with at most {MAX_MEMBER_COUNT} members")
            } else {
                // A syntax error is a fixed phrase with a line and a column.
                format!("the body is not valid JSON: {error}")
            };
            ApiError::invalid_body("invalid_json", message)
        })?;
        Ok(Self { prefix: String::new(), members })
    }

    pub fn parse_object(value: &'a RawValue, path: String) -> Result<Self, ApiError> {
        match serde_json::from_str(value.get()) {
            Ok(Members(members)) => Ok(Self { prefix: path + ".", members }),
            Err(_) => {
                Err(ApiError::invalid_parameter(&path, &format!("an object with at most {MAX_MEMBER_COUNT} members")))
            }
        }
    }

    pub fn get_path(&self, name: &str) -> String {
        format!("{}{name}", self.prefix)
    }

    /// Returns the error "`name` must be `expected`".
    pub fn create_error(&self, name: &str, expected: &str) -> ApiError {
        ApiError::invalid_parameter(&self.get_path(name), expected)
    }

    /// Returns the (name, value) pairs that are not `null`.
    pub fn list_members(&self) -> impl Iterator<Item = (&str, &'a RawValue)> {
        self.members.iter().filter(|(_, value)| value.get() != "null").map(|(name, value)| (name.as_str(), *value))
    }

    pub fn get_raw(&self, name: &str) -> Result<Option<&'a RawValue>, ApiError> {
        let mut values = self.list_members().filter(|&(key, _)| key == name);
        let value = values.next().map(|(_, value)| value);
        if values.next().is_some() {
            return Err(self.create_error(name, "given only once"));
        }
        Ok(value)
    }

    pub fn get<T: Deserialize<'a>>(&self, name: &str, expected: &str) -> Result<Option<T>, ApiError> {
        let parse =
            |value: &'a RawValue| serde_json::from_str(value.get()).map_err(|_| self.create_error(name, expected));
        self.get_raw(name)?.map(parse).transpose()
    }

    /// Like `get`, for a type that takes many times the memory of its JSON form.
    pub fn get_structured<T: Deserialize<'a>>(&self, name: &str, expected: &str) -> Result<Option<T>, ApiError> {
        if self
            .get_raw(name)?
            .is_some_and(|value| measure_structure(value.get().as_bytes()).value_count > MAX_VALUE_COUNT)
        {
            return Err(self.create_error(name, &format!("made of at most {MAX_VALUE_COUNT} JSON values")));
        }
        self.get(name, expected)
    }

    pub fn get_flag(&self, name: &str) -> Result<bool, ApiError> {
        Ok(self.get(name, "true or false")?.unwrap_or(false))
    }

    pub fn get_string(&self, name: &str) -> Result<Option<String>, ApiError> {
        self.get(name, "a string without unpaired surrogates")
    }

    /// Returns a string that names one of several options, in lower case and without surrounding spaces.
    pub fn get_keyword(&self, name: &str) -> Result<Option<String>, ApiError> {
        Ok(self.get_string(name)?.map(|keyword| normalize_name(&keyword)))
    }

    pub fn get_number(&self, name: &str, range: RangeInclusive<f64>) -> Result<Option<f32>, ApiError> {
        let expected = format!("a number from {} to {}", range.start(), range.end());
        match self.get::<f64>(name, &expected)? {
            Some(number) if !range.contains(&number) => Err(self.create_error(name, &expected)),
            number => Ok(number.map(|number| number as f32)),
        }
    }

    /// Also accepts a form such as `5.0`, which JSON does not distinguish from `5`.
    pub fn get_integer(&self, name: &str, range: RangeInclusive<i128>) -> Result<Option<i128>, ApiError> {
        let expected = format!("an integer from {} to {}", range.start(), range.end());
        let Some(number) = self.get::<serde_json::Number>(name, &expected)? else { return Ok(None) };
        let is_exact_integer =
            |float: &f64| float.fract() == 0.0 && float.abs() < (1u64 << f64::MANTISSA_DIGITS) as f64;
        let integer = number.as_i128().or_else(|| number.as_f64().filter(is_exact_integer).map(|float| float as i128));
        integer.filter(|integer| range.contains(integer)).map(Some).ok_or_else(|| self.create_error(name, &expected))
    }

    /// Returns the elements of an array of objects, after `normalize_object`.
    pub fn get_objects(&self, name: &str, expected: &str) -> Result<Vec<Value>, ApiError> {
        let mut objects: Vec<Value> = self.get_structured(name, expected)?.unwrap_or_default();
        for (index, object) in objects.iter_mut().enumerate() {
            let path = self.get_path(&format!("{name}[{index}]"));
            if !object.is_object() {
                return Err(ApiError::invalid_parameter(&path, "an object"));
            }
            normalize_object(object, &path)?;
        }
        Ok(objects)
    }

    pub fn get_object(&self, name: &str) -> Result<Option<Self>, ApiError> {
        self.get_raw(name)?.map(|value| Self::parse_object(value, self.get_path(name))).transpose()
    }
}

pub fn normalize_name(name: &str) -> String {
    name.trim().to_ascii_lowercase()
}

/// Normalizes an object's names and the values of `type` and `role`, and removes the members that are `null`.
pub fn normalize_object(object: &mut Value, path: &str) -> Result<(), ApiError> {
    let Value::Object(members) = object else { return Ok(()) };
    for (name, value) in std::mem::take(members) {
        if !value.is_null() && members.insert(normalize_name(&name), value).is_some() {
            return Err(ApiError::invalid_parameter(path, "free of member names that differ only in letter case"));
        }
    }
    for name in ["type", "role"] {
        if let Some(Value::String(keyword)) = members.get_mut(name) {
            *keyword = normalize_name(keyword);
        }
    }
    Ok(())
}

/// Replaces each escape of a surrogate that has no partner by that of U+FFFD. `json` need not be valid.
pub fn replace_unpaired_surrogates(json: &[u8]) -> Cow<'_, [u8]> {
    const ESCAPE_LENGTH: usize = br"\uFFFD".len();
    let read_code_unit = |offset: usize| {
        let digits = json.get(offset..offset + ESCAPE_LENGTH)?.strip_prefix(br"\u")?;
        u16::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()
    };
    let (mut result, mut offset) = (Cow::from(json), 0);
    while let Some(distance) = json.get(offset..).and_then(|rest| memchr::memchr(b'\\', rest)) {
        offset += distance;
        offset += match (read_code_unit(offset), read_code_unit(offset + ESCAPE_LENGTH)) {
            (Some(0xd800..=0xdbff), Some(0xdc00..=0xdfff)) => 2 * ESCAPE_LENGTH,
            (Some(0xd800..=0xdfff), _) => {
                result.to_mut()[offset..][..ESCAPE_LENGTH].copy_from_slice(br"\uFFFD");
                ESCAPE_LENGTH
            }
            _ => 2,
        };
    }
    result
}

#[derive(Default)]
struct Structure {
    /// The largest number of arrays and objects that are open at one time.
    max_depth: usize,
    /// At least the number of values in arrays and objects.
    value_count: usize,
}

/// `json` need not be valid.
fn measure_structure(json: &[u8]) -> Structure {
    let (mut structure, mut depth, mut rest) = (Structure::default(), 0usize, json);
    while let Some(byte) = rest.split_off_first() {
        match byte {
            b'"' => rest = skip_string(rest),
            b'[' | b'{' => {
                depth += 1;
                structure.max_depth = structure.max_depth.max(depth);
                structure.value_count += 1;
            }
            b']' | b'}' => depth = depth.saturating_sub(1),
            b',' => structure.value_count += 1,
            _ => {}
        }
    }
    structure
}

/// Returns the binary64 value of each integer in `json` that exceeds 64 bits, unless both its shortest and its exact
/// digits are those of the integer.
pub fn list_rounded_integers(mut json: &[u8]) -> Vec<f64> {
    let parse_rounded_integer = |literal: &[u8]| {
        (literal.len() > u64::MAX.ilog10() as usize && literal[1..].iter().all(u8::is_ascii_digit)).then_some(())?;
        let number = serde_json::from_slice(literal).ok().filter(serde_json::Number::is_f64)?;
        number
            .as_f64()
            .filter(|value| [value.to_string(), format!("{value:.0}")].iter().any(|text| text.as_bytes() != literal))
    };
    let mut values = Vec::new();
    while let [first, rest @ ..] = json {
        let length = json.iter().take_while(|byte| byte.is_ascii_digit() || b"+-.eE".contains(byte)).count();
        values.extend(parse_rounded_integer(&json[..length]));
        json = if *first == b'"' { skip_string(rest) } else { &json[length.max(1)..] };
    }
    values
}

/// Takes what follows an opening quote, and returns what follows the closing one.
fn skip_string(mut json: &[u8]) -> &[u8] {
    while let Some(index) = memchr::memchr2(b'"', b'\\', json) {
        if json[index] == b'"' {
            return &json[index + 1..];
        }
        json = json.get(index + 2..).unwrap_or_default();
    }
    &[]
}

/// At most `MAX_MEMBER_COUNT` members, with normalized names.
struct Members<'a>(Vec<(String, &'a RawValue)>);

impl<'a> Visitor<'a> for Members<'a> {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'a>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some((name, value)) = map.next_entry::<String, _>()? {
            if self.0.len() == MAX_MEMBER_COUNT {
                return Err(de::Error::custom("too many members"));
            }
            self.0.push((normalize_name(&name), value));
        }
        Ok(self)
    }
}

impl<'a> Deserialize<'a> for Members<'a> {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self(Vec::new()))
    }
}
