//! Removes `$ref`, `allOf`, `anyOf`, `oneOf` and `enum` from a schema. What remains is a graph of unions of shapes.
//!
//! A node stands for the values that satisfy a list of conditions. Equal lists share a node, which also ends recursion.

use std::collections::{BTreeSet, HashSet};
use std::hash::{Hash, Hasher};
use std::ptr;

use indexmap::{IndexMap, IndexSet};
use serde_json::{Value, json};

use super::references::{Document, read_document};
use super::shapes::{Shape, get_keyword, list_keyword_items};
use crate::numbers::Decimal;
use crate::schema::{INVALID_SCHEMA, SchemaResult, TOO_COMPLEX};
use crate::terminals::Terminals;

/// Bounds the conditions that are visited or copied for one schema.
const MAX_WORK: usize = 2_000_000;
/// Bounds the schemas that apply to one value through `$ref`, `allOf`, `anyOf` and `oneOf`, one inside the other.
const MAX_APPLICATOR_DEPTH: usize = 1024;
/// How deep inside their values the alternatives of `oneOf` may differ.
const MAX_DISCRIMINATOR_DEPTH: usize = 4;

const UNSUPPORTED_KEYWORDS: &str = "uniqueItems contains minContains maxContains not if then else dependencies \
    dependentRequired dependentSchemas propertyNames unevaluatedItems unevaluatedProperties $dynamicRef $recursiveRef";
/// Keywords that do not restrict a value.
const ANNOTATIONS: &[&str] =
    &["title", "description", "default", "examples", "deprecated", "$comment", "$schema", "$defs", "definitions"];

pub type NodeId = usize;
pub const ROOT_NODE: NodeId = 0;

#[derive(Clone, Copy)]
pub enum Condition<'a> {
    Schema(&'a Value),
    /// A schema without the keywords that this module removes.
    OwnKeywords(&'a Value),
    Constant(&'a Value),
}

impl Condition<'_> {
    fn get_identity(self) -> (u8, *const Value) {
        match self {
            Self::Schema(value) => (0, value),
            Self::OwnKeywords(value) => (1, value),
            Self::Constant(value) => (2, value),
        }
    }
}

impl PartialEq for Condition<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.get_identity() == other.get_identity()
    }
}

impl Eq for Condition<'_> {}

impl Hash for Condition<'_> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.get_identity().hash(state);
    }
}

/// One way to satisfy the conditions of a node.
#[derive(Clone, Default)]
pub struct Alternative<'a> {
    /// Only their own keywords apply. Properties come in this order.
    pub schemas: Vec<&'a Value>,
    pub constant: Option<&'a Value>,
}

pub struct GraphBuilder<'a> {
    document: &'a Document<'a>,
    pub rounded_integers: &'a [f64],
    pub terminals: &'a mut Terminals,
    /// By `NodeId`. The shapes are `None` until the node is expanded.
    nodes: IndexMap<Vec<Condition<'a>>, Option<Vec<Shape>>>,
    /// The schemas with `oneOf` that the latest expansions have met.
    exclusive_unions: Vec<&'a Value>,
    work: usize,
}

/// Returns the shapes of each node. Every shape has a value, so a node without shapes allows none.
pub fn build_graph(
    schema: &Value,
    rounded_integers: &[f64],
    terminals: &mut Terminals,
) -> SchemaResult<Vec<Vec<Shape>>> {
    let nodes = read_document(schema, |document| {
        let mut builder = GraphBuilder {
            document,
            rounded_integers,
            terminals,
            nodes: IndexMap::new(),
            exclusive_unions: Vec::new(),
            work: 0,
        };
        builder.add_node([Condition::Schema(document.root)])?;
        let (mut nodes, mut exclusive_unions) = (Vec::new(), Vec::new());
        while nodes.len() < builder.nodes.len() {
            let node = nodes.len();
            nodes.push(builder.expand_node(node)?);
            exclusive_unions.extend(builder.exclusive_unions.drain(..).map(|schema| (node, schema)));
        }
        let mut disjoint_unions = HashSet::new();
        for (node, schema) in exclusive_unions {
            let context = builder.nodes.get_index(node).expect("the node exists").0.clone();
            if disjoint_unions.contains(&ptr::from_ref(schema))
                || builder.is_union_disjoint(schema, &[Condition::OwnKeywords(schema)])?
            {
                disjoint_unions.insert(ptr::from_ref(schema));
            } else if !builder.is_union_disjoint(schema, &context)? {
                return Err("has a `oneOf` whose alternatives may overlap; use `anyOf`".into());
            }
        }
        Ok(remove_empty_shapes(nodes))
    })?;
    if nodes[ROOT_NODE].is_empty() { Err("allows no value".into()) } else { Ok(nodes) }
}

/// A shape without a finite value would let a reply start that cannot end.
fn remove_empty_shapes(mut nodes: Vec<Vec<Shape>>) -> Vec<Vec<Shape>> {
    let (mut has_value, mut has_changed) = (vec![false; nodes.len()], true);
    while std::mem::take(&mut has_changed) {
        for (node, shapes) in nodes.iter().enumerate().rev() {
            if !has_value[node] && shapes.iter().any(|shape| shape.has_value(|child| has_value[child])) {
                (has_value[node], has_changed) = (true, true);
            }
        }
    }
    nodes.iter_mut().for_each(|shapes| shapes.retain(|shape| shape.has_value(|child| has_value[child])));
    nodes
}

/// JSON Schema compares numbers by their value, so 1 equals 1.0.
fn are_values_equal(left: &Value, right: &Value) -> bool {
    match (left, right) {
        (Value::Number(left), Value::Number(right)) => Decimal::from(left) == Decimal::from(right),
        (Value::Array(left), Value::Array(right)) => {
            left.len() == right.len() && left.iter().zip(right).all(|(left, right)| are_values_equal(left, right))
        }
        (Value::Object(left), Value::Object(right)) => {
            let is_shared = |(key, left)| right.get::<String>(key).is_some_and(|right| are_values_equal(left, right));
            left.len() == right.len() && left.iter().all(is_shared)
        }
        _ => left == right,
    }
}

/// Returns the same text for values that `are_values_equal` accepts.
fn format_canonical_value(value: &Value) -> String {
    match value {
        Value::Number(number) => Decimal::from(number).into(),
        Value::Array(items) => format!("[{}]", Vec::from_iter(items.iter().map(format_canonical_value)).join(",")),
        Value::Object(object) => {
            let mut members =
                Vec::from_iter(object.iter().map(|(key, value)| format!("{key:?}:{}", format_canonical_value(value))));
            members.sort();
            format!("{{{}}}", members.join(","))
        }
        _ => value.to_string(),
    }
}

/// Returns a superset of the canonical values of `schema`, if its `const` or `enum` gives one.
fn list_constants(schema: &Value) -> Option<BTreeSet<String>> {
    let null = (schema["nullable"] == true).then_some(&Value::Null);
    let values = get_keyword(schema, "const").map(std::slice::from_ref).or_else(|| Some(schema["enum"].as_array()?))?;
    Some(values.iter().chain(null).map(format_canonical_value).collect())
}

impl<'a> GraphBuilder<'a> {
    pub fn count_work(&mut self, work: usize) -> SchemaResult<()> {
        self.work += work;
        if self.work > MAX_WORK { Err(TOO_COMPLEX.into()) } else { Ok(()) }
    }

    pub fn add_node(&mut self, conditions: impl IntoIterator<Item = Condition<'a>>) -> SchemaResult<NodeId> {
        let mut key = IndexSet::new();
        for mut condition in conditions {
            // All plain references to a definition share its node.
            if let Condition::Schema(schema @ Value::Object(keywords)) = condition
                && keywords.keys().filter(|keyword| !ANNOTATIONS.contains(&keyword.as_str())).eq(["$ref"])
            {
                condition = Condition::Schema(self.document.get_target(schema)?);
            }
            key.insert(condition);
        }
        self.count_work(1 + key.len())?;
        let entry = self.nodes.entry(Vec::from_iter(key));
        let node = entry.index();
        entry.or_default();
        Ok(node)
    }

    fn expand_node(&mut self, node: NodeId) -> SchemaResult<Vec<Shape>> {
        let (conditions, shapes) = self.nodes.get_index(node).expect("the node exists");
        if let Some(shapes) = shapes {
            return Ok(shapes.clone());
        }
        let (mut alternatives, mut shapes) = (vec![Alternative::default()], IndexSet::new());
        for condition in conditions.clone() {
            alternatives = self.apply_condition(alternatives, condition, 0)?;
        }
        for alternative in &alternatives {
            shapes.extend(self.list_shapes(alternative)?);
        }
        Ok(self.nodes[node].insert(Vec::from_iter(shapes)).clone())
    }

    fn apply_condition(
        &mut self,
        mut alternatives: Vec<Alternative<'a>>,
        condition: Condition<'a>,
        depth: usize,
    ) -> SchemaResult<Vec<Alternative<'a>>> {
        self.count_work(alternatives.iter().map(|alternative| 1 + alternative.schemas.len()).sum())?;
        match condition {
            Condition::Schema(Value::Bool(true)) => {}
            Condition::Schema(Value::Bool(false)) => alternatives.clear(),
            Condition::Schema(_) if alternatives.is_empty() => {}
            Condition::Schema(schema) => return self.apply_schema(alternatives, schema, depth + 1),
            Condition::OwnKeywords(schema) => (alternatives.iter_mut())
                .filter(|alternative| !alternative.schemas.iter().any(|&other| ptr::eq(other, schema)))
                .for_each(|alternative| alternative.schemas.push(schema)),
            Condition::Constant(value) => {
                alternatives
                    .retain_mut(|alternative| are_values_equal(alternative.constant.get_or_insert(value), value));
            }
        }
        Ok(alternatives)
    }

    fn apply_schema(
        &mut self,
        mut alternatives: Vec<Alternative<'a>>,
        schema: &'a Value,
        depth: usize,
    ) -> SchemaResult<Vec<Alternative<'a>>> {
        if depth > MAX_APPLICATOR_DEPTH {
            return Err("has a circular `$ref`, or too many `$ref`s and alternatives for one value".into());
        }
        // OpenAPI's form of a union with null.
        let null_alternatives = match schema["nullable"] == true {
            true => self.apply_condition(alternatives.clone(), Condition::Constant(&Value::Null), depth)?,
            false => Vec::new(),
        };
        for (keyword, value) in schema.as_object().ok_or(INVALID_SCHEMA)? {
            let list_items = |create: fn(&'a Value) -> Condition<'a>| {
                list_keyword_items(schema, keyword).map(|items| Vec::from_iter(items.iter().map(create)))
            };
            // The value must satisfy one of these conditions.
            let choices = match keyword.as_str() {
                "const" => vec![Condition::Constant(value)],
                _ if value.is_null() => continue,
                "properties" => vec![Condition::OwnKeywords(schema)],
                "$ref" => vec![Condition::Schema(self.document.get_target(schema)?)],
                "enum" => list_items(Condition::Constant)?,
                "anyOf" => list_items(Condition::Schema)?,
                "oneOf" => {
                    self.exclusive_unions.push(schema);
                    list_items(Condition::Schema)?
                }
                "allOf" => {
                    for condition in list_items(Condition::Schema)? {
                        alternatives = self.apply_condition(alternatives, condition, depth)?;
                    }
                    continue;
                }
                "uniqueItems" if *value == false => continue,
                "propertyNames" if [json!(true), json!({}), json!({"type": "string"})].contains(value) => continue,
                name if UNSUPPORTED_KEYWORDS.split(' ').any(|unsupported| unsupported == name)
                    && (self.document.draft.is_known_keyword(name) || name == "dependencies") =>
                {
                    return Err(format!("has the unsupported keyword `{name}`"));
                }
                _ => continue,
            };
            let inputs = std::mem::take(&mut alternatives);
            for (&choice, inputs) in choices.iter().zip(std::iter::repeat_n(inputs, choices.len())) {
                alternatives.extend(self.apply_condition(inputs, choice, depth)?);
            }
        }
        alternatives = self.apply_condition(alternatives, Condition::OwnKeywords(schema), depth)?;
        alternatives.extend(null_alternatives);
        Ok(alternatives)
    }

    /// `oneOf` is expanded like `anyOf`, which is exact if no value satisfies `context` and two of its alternatives.
    fn is_union_disjoint(&mut self, schema: &'a Value, context: &[Condition<'a>]) -> SchemaResult<bool> {
        let alternatives = list_keyword_items(schema, "oneOf")?;
        let constants = Vec::from_iter(alternatives.iter().map(list_constants));
        for (first, second) in (0..alternatives.len()).flat_map(|second| (0..second).map(move |first| (first, second)))
        {
            if let (Some(left), Some(right)) = (&constants[first], &constants[second])
                && left.is_disjoint(right)
            {
                continue;
            }
            let pair = [first, second].map(|index| Condition::Schema(&alternatives[index]));
            let node = self.add_node(context.iter().copied().chain(pair))?;
            if (1..=MAX_DISCRIMINATOR_DEPTH).all(|depth| self.may_have_value(node, depth)) {
                return self.count_work(0).map(|()| false);
            }
        }
        Ok(true)
    }

    /// Returns false only if the first `depth` levels of `node` show that it has no value.
    fn may_have_value(&mut self, node: NodeId, depth: usize) -> bool {
        depth == 0
            || self.count_work(1).and_then(|()| self.expand_node(node)).ok().is_none_or(|shapes| {
                shapes.iter().any(|shape| shape.has_value(|child| self.may_have_value(child, depth - 1)))
            })
    }
}
