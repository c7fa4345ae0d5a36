//! Writes the rules for the JSON values of a schema.
//!
//! A model has written the start of a value before a mask can forbid its rest, so a grammar that lacks a valid spelling changes
//! values. llguidance's schema compiler lacks most escapes and exponents, and rounds integers. Only saved requests use it.

mod formats;
mod graph;
mod normalization;
mod numbers;
mod patterns;
mod references;
mod shapes;
mod strings;

use std::collections::HashMap;

use serde_json::Value;

use self::graph::build_graph;
pub use self::graph::{NodeId, ROOT_NODE};
pub use self::normalization::{NormalizedSchema, normalize_schema};
use self::shapes::{ArrayShape, Property};
pub use self::shapes::{JsonType, ObjectShape, Shape, Structure};
pub use self::strings::add_matching_string;
use self::strings::{add_constant_string, add_restricted_constant, add_restricted_constants};
use crate::lark::GrammarWriter;
use crate::members::{Member, NamedMember, write_open_members};
use crate::numbers::NumberSet;
use crate::schema::SchemaResult;
use crate::terminals::CountRange;

/// Allows indented JSON, but not the endless whitespace that a model can fall into when its next token is masked.
pub const WHITESPACE: &str = r"[ \t\r\n]{0,64}";

pub struct CompiledSchema {
    /// By `NodeId`.
    nodes: Vec<Vec<Shape>>,
    rule_names: HashMap<NodeId, String>,
    /// The nodes whose rule has a name and no definition yet.
    pending_nodes: Vec<NodeId>,
}

/// Returns the rule for a value of `schema`.
pub fn write_json_value(writer: &mut GrammarWriter, schema: &Value) -> SchemaResult<String> {
    let mut schema = CompiledSchema::new(writer, schema)?;
    let rule = schema.get_rule_name(writer, ROOT_NODE).expect("the root has a value");
    schema.write_pending_rules(writer)?;
    Ok(rule)
}

/// In `regex`, a space stands for optional whitespace.
fn write_punctuation(writer: &mut GrammarWriter, regex: &str) -> String {
    let terminal = writer.terminals.add_regex(regex.replace(' ', WHITESPACE));
    writer.write_terminal(terminal)
}

/// Returns the expression for what follows an element: more `elements` if there can be any, or nothing if the list `may_end`.
fn format_continuation(separator: &str, elements: Option<&String>, may_end: bool) -> Option<String> {
    match elements {
        Some(elements) => Some(format!("({separator} {elements}){}", if may_end { "?" } else { "" })),
        None => may_end.then(String::new),
    }
}

impl CompiledSchema {
    pub fn new(writer: &mut GrammarWriter, schema: &Value) -> SchemaResult<Self> {
        Ok(Self {
            nodes: build_graph(schema, writer.rounded_integers, &mut writer.terminals)?,
            rule_names: HashMap::new(),
            pending_nodes: Vec::new(),
        })
    }

    /// Returns no shapes if the node allows no value.
    pub fn get_shapes(&self, node: NodeId) -> &[Shape] {
        &self.nodes[node]
    }

    /// Returns the rule for a value of one of `shapes`, which must not be empty.
    pub fn write_value(&mut self, writer: &mut GrammarWriter, shapes: &[Shape]) -> SchemaResult<String> {
        let expression = self.format_shapes(writer, shapes)?;
        self.write_pending_rules(writer)?;
        Ok(writer.add_rule(&expression))
    }

    fn write_pending_rules(&mut self, writer: &mut GrammarWriter) -> SchemaResult<()> {
        while let Some(node) = self.pending_nodes.pop() {
            let expression = self.format_shapes(writer, &self.nodes[node].clone())?;
            writer.define_rule(&self.rule_names[&node], &expression);
            writer.check_size()?;
        }
        Ok(())
    }

    /// Returns `None` if the node allows no value.
    fn get_rule_name(&mut self, writer: &mut GrammarWriter, node: NodeId) -> Option<String> {
        let declare_rule = || {
            self.pending_nodes.push(node);
            writer.create_rule_name()
        };
        (!self.nodes[node].is_empty()).then(|| self.rule_names.entry(node).or_insert_with(declare_rule).clone())
    }

    fn format_shapes(&mut self, writer: &mut GrammarWriter, shapes: &[Shape]) -> SchemaResult<String> {
        let (mut scalars, mut numbers, mut alternatives) = (Vec::new(), Vec::new(), Vec::new());
        let (mut constants, mut restricted_strings) = (Vec::new(), Vec::new());
        for shape in shapes {
            match &shape.structure {
                &Structure::Scalar(terminal) => {
                    restricted_strings.extend(shape.protected_strings);
                    scalars.extend((shape.protected_strings != Some(terminal)).then_some(terminal));
                }
                Structure::Number(ranges) => numbers.extend(ranges.iter().cloned().map(NumberSet::Range)),
                Structure::ConstantString(text) => constants.push(text.as_str()),
                Structure::Array(array) => alternatives.push(self.format_array(writer, array)),
                Structure::Object(object) => alternatives.push(self.format_object(writer, object)?),
            }
        }
        if !constants.is_empty() {
            scalars.push(add_restricted_constants(&mut writer.terminals, &constants));
        }
        if !scalars.is_empty() {
            let terminal = writer.terminals.add_union(scalars);
            alternatives.push(writer.write_terminal(terminal));
        }
        if !restricted_strings.is_empty() {
            let terminal = writer.terminals.add_union(restricted_strings);
            alternatives.push(writer.write_restricted_string(terminal));
        }
        if !numbers.is_empty() {
            alternatives.push(writer.write_number(numbers));
        }
        Ok(alternatives.join(" | "))
    }

    fn format_array(&mut self, writer: &mut GrammarWriter, array: &ArrayShape) -> String {
        let &ArrayShape { ref leading_items, further_items, counts } = array;
        let [start, comma, end] = [r"\[ ", " , ", r" \]"].map(|regex| write_punctuation(writer, regex));
        let allows_index = |index: usize| counts.max.is_none_or(|max| index < max as usize);
        // The rule for one or more items from the current index on, if there can be any.
        let mut items =
            self.get_rule_name(writer, further_items).filter(|_| allows_index(leading_items.len())).map(|item| {
                let further_counts = counts.subtract_count(leading_items.len() + 1);
                writer.add_rule(&format!("{item} {}", further_counts.format_repetition(&format!("{comma} {item}"))))
            });
        for (index, &node) in leading_items.iter().enumerate().rev() {
            let rest = format_continuation(&comma, items.as_ref(), counts.contains_count(index + 1));
            let item = self.get_rule_name(writer, node).filter(|_| allows_index(index));
            items = item.zip(rest).map(|(item, rest)| writer.add_rule(&format!("{item} {rest}")));
        }
        let items = format_continuation("", items.as_ref(), counts.contains_count(0)).expect("the shape has a value");
        format!("{start} {items} {end}")
    }

    fn format_object(&mut self, writer: &mut GrammarWriter, object: &ObjectShape) -> SchemaResult<String> {
        let ObjectShape { properties, pattern_members, additional_member, counts } = object;
        let [start, colon, comma, end] = [r"\{ ", " : ", " , ", r" \}"].map(|regex| write_punctuation(writer, regex));
        let mut format_member = |writer: &mut GrammarWriter, key, value| {
            let value = self.get_rule_name(writer, value)?;
            let key = match pattern_members.iter().any(|&(pattern_key, _)| pattern_key == key) {
                true => writer.write_restricted_string(key),
                false => writer.write_terminal(key),
            };
            Some(format!("{key} {colon} {value}"))
        };
        let unnamed_members = pattern_members.iter().chain(additional_member);
        let unnamed_members =
            Vec::from_iter(unnamed_members.filter_map(|&(key, value)| format_member(writer, key, value)));
        let mut unnamed_member = (!unnamed_members.is_empty()).then(|| writer.add_rule(&unnamed_members.join(" | ")));
        let mut properties = &properties[..];
        if let Some(unnamed_member) = &mut unnamed_member {
            let ordered_count =
                properties.iter().rposition(|property| property.is_required).map_or(0, |index| index + 1);
            let add_comma = |expression| Member::with_separator(expression, &comma);
            let members = Vec::from_iter(properties.iter().filter_map(|Property { name, value, is_required }| {
                // Where an unnamed member may start, its key allows every escape, and masking the rest would change the name.
                let [key, late_key] =
                    [add_restricted_constant, add_constant_string].map(|add_key| add_key(&mut writer.terminals, name));
                let late = if *is_required { None } else { format_member(writer, late_key, *value).map(add_comma) };
                Some(NamedMember { ordered: add_comma(format_member(writer, key, *value)?), late })
            }));
            if *counts == CountRange::default()
                && let Some(members) = write_open_members(writer, &members, &add_comma(unnamed_member.clone()))
            {
                let quantifier = if ordered_count == 0 { "?" } else { "" };
                return writer.check_size().map(|()| format!("{start} {members}{quantifier} {end}"));
            }
            // An optional property can then repeat like an additional one, and the validator counts it once.
            let late_members = members.into_iter().filter_map(|member| Some(member.late?.last));
            *unnamed_member =
                writer.add_rule(&Vec::from_iter(late_members.chain([unnamed_member.clone()])).join(" | "));
            properties = &properties[..ordered_count];
        }
        // Larger numbers of earlier members have the rules of this one.
        let last_count = properties.len().min(counts.max.unwrap_or(counts.min) as usize);
        let allows_more = |count: usize| counts.max.is_none_or(|max| count < max as usize);
        // By the number of earlier members: the rule for one or more members from the current property on.
        let mut members = Vec::from_iter((0..=last_count).map(|count| {
            let member = unnamed_member.as_ref().filter(|_| allows_more(count))?;
            let further_members = counts.subtract_count(count + 1).format_repetition(&format!("{comma} {member}"));
            Some(writer.add_rule(&format!("{member} {further_members}")))
        }));
        let mut is_rest_optional = true;
        for (index, property) in properties.iter().enumerate().rev() {
            let key = add_restricted_constant(&mut writer.terminals, &property.name);
            let Some(member) = format_member(writer, key, property.value) else { continue };
            let write_members = |count: usize| {
                let may_end = is_rest_optional && counts.contains_count(count + 1);
                let rest = format_continuation(&comma, members[last_count.min(count + 1)].as_ref(), may_end);
                let present = rest.filter(|_| allows_more(count)).map(|rest| format!("{member} {rest}"));
                let omitted = members[count].clone().filter(|_| !property.is_required);
                let alternatives = Vec::from_iter(present.into_iter().chain(omitted));
                (!alternatives.is_empty()).then(|| writer.add_rule(&alternatives.join(" | ")))
            };
            members = (0..=last_count.min(index)).map(write_members).collect();
            is_rest_optional &= !property.is_required;
            writer.check_size()?;
        }
        let members = format_continuation("", members[0].as_ref(), is_rest_optional && counts.contains_count(0));
        Ok(format!("{start} {} {end}", members.expect("the shape has a value")))
    }
}
