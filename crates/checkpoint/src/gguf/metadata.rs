//! GGUF key-value metadata.

use std::collections::BTreeMap;

use crate::error::{Result, refusal};

#[derive(Clone, Debug, PartialEq)]
pub enum MetadataValue {
    U8(u8),
    I8(i8),
    U16(u16),
    I16(i16),
    U32(u32),
    I32(i32),
    F32(f32),
    Bool(bool),
    String(String),
    /// Elements have one type, which is not `Array`.
    Array(Vec<MetadataValue>),
    U64(u64),
    I64(i64),
    F64(f64),
}

macro_rules! implement_from {
    ($($source:ty => $variant:ident),+) => {$(
        impl From<$source> for MetadataValue {
            fn from(value: $source) -> Self {
                Self::$variant(value.into())
            }
        }
    )+};
}

implement_from!(u8 => U8, i8 => I8, u16 => U16, i16 => I16, u32 => U32, i32 => I32, u64 => U64, i64 => I64);
implement_from!(f32 => F32, f64 => F64, bool => Bool, String => String, &str => String);

impl<T: Into<MetadataValue>> From<Vec<T>> for MetadataValue {
    fn from(elements: Vec<T>) -> Self {
        Self::Array(elements.into_iter().map(Into::into).collect())
    }
}

impl MetadataValue {
    fn as_integer(&self) -> Option<i64> {
        match *self {
            Self::U8(value) => Some(value.into()),
            Self::I8(value) => Some(value.into()),
            Self::U16(value) => Some(value.into()),
            Self::I16(value) => Some(value.into()),
            Self::U32(value) => Some(value.into()),
            Self::I32(value) => Some(value.into()),
            Self::U64(value) => value.try_into().ok(),
            Self::I64(value) => Some(value),
            _ => None,
        }
    }

    fn as_float(&self) -> Option<f64> {
        match *self {
            Self::F32(value) => Some(value.into()),
            Self::F64(value) => Some(value),
            _ => self.as_integer().map(|value| value as f64),
        }
    }

    fn as_str(&self) -> Option<&str> {
        if let Self::String(text) = self { Some(text) } else { None }
    }

    fn convert_elements<'a, T>(&'a self, convert: impl Fn(&'a Self) -> Option<T>) -> Option<Vec<T>> {
        if let Self::Array(elements) = self { elements.iter().map(convert).collect() } else { None }
    }
}

/// Every typed getter returns `Ok(None)` for an absent key, and an error that names the key for another type.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Metadata {
    values: BTreeMap<String, MetadataValue>,
}

impl Metadata {
    /// Returns the previous value of `key`.
    pub fn insert(&mut self, key: impl Into<String>, value: impl Into<MetadataValue>) -> Option<MetadataValue> {
        self.values.insert(key.into(), value.into())
    }

    pub fn remove(&mut self, key: &str) -> Option<MetadataValue> {
        self.values.remove(key)
    }

    /// Iterates in key order.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&str, &MetadataValue)> {
        self.values.iter().map(|(key, value)| (key.as_str(), value))
    }

    pub fn get(&self, key: &str) -> Option<&MetadataValue> {
        self.values.get(key)
    }

    pub fn get_string(&self, key: &str) -> Result<Option<&str>> {
        self.get_converted(key, "a string", MetadataValue::as_str)
    }

    pub fn get_integer(&self, key: &str) -> Result<Option<i64>> {
        self.get_converted(key, "an integer", MetadataValue::as_integer)
    }

    pub fn get_count(&self, key: &str) -> Result<Option<usize>> {
        self.get_converted(key, "a non-negative integer", |value| value.as_integer()?.try_into().ok())
    }

    pub fn get_float(&self, key: &str) -> Result<Option<f64>> {
        self.get_converted(key, "a number", MetadataValue::as_float)
    }

    pub fn get_bool(&self, key: &str) -> Result<Option<bool>> {
        self.get_converted(
            key,
            "a boolean",
            |value| if let MetadataValue::Bool(flag) = value { Some(*flag) } else { None },
        )
    }

    pub fn get_strings(&self, key: &str) -> Result<Option<Vec<&str>>> {
        self.get_converted(key, "an array of strings", |value| value.convert_elements(MetadataValue::as_str))
    }

    pub fn get_integers(&self, key: &str) -> Result<Option<Vec<i64>>> {
        self.get_converted(key, "an array of integers", |value| value.convert_elements(MetadataValue::as_integer))
    }

    /// Accepts booleans, and integers that are 0 for false.
    pub fn get_flags(&self, key: &str) -> Result<Option<Vec<bool>>> {
        let convert = |value: &MetadataValue| match value {
            MetadataValue::Bool(flag) => Some(*flag),
            _ => value.as_integer().map(|integer| integer != 0),
        };
        self.get_converted(key, "an array of booleans", |value| value.convert_elements(convert))
    }

    pub fn get_floats(&self, key: &str) -> Result<Option<Vec<f64>>> {
        self.get_converted(key, "an array of numbers", |value| value.convert_elements(MetadataValue::as_float))
    }

    fn get_converted<'a, T>(
        &'a self,
        key: &str,
        expected_type: &str,
        convert: impl Fn(&'a MetadataValue) -> Option<T>,
    ) -> Result<Option<T>> {
        let convert = |value| convert(value).ok_or_else(|| refusal!("metadata key {key:?} is not {expected_type}"));
        self.values.get(key).map(convert).transpose()
    }
}
