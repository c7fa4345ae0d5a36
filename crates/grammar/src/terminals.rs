//! The regular expressions of a grammar. Equal expressions are stored and written once.

use std::collections::{HashMap, HashSet};

use indexmap::IndexSet;
use llguidance::derivre::{ExprRef, Regex, RegexAst, RegexBuilder};

use crate::lark::quote_literal;
use crate::schema::{SchemaResult, TOO_COMPLEX};

/// Bounds the search for a text that an expression matches.
const EMPTINESS_FUEL: u64 = 1_000_000;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Terminal(usize);

#[derive(Clone, PartialEq, Eq, Hash)]
enum Expression {
    Regex(String),
    /// Is written in place, without a definition.
    Literal(String),
    Sequence(Vec<Terminal>),
    Union(Vec<Terminal>),
    /// A union of sequences that have no definitions of their own.
    SequenceUnion(Vec<Vec<Terminal>>),
    Intersection(Vec<Terminal>),
    Complement(Terminal),
    Repetition(Terminal, CountRange),
}

/// Inclusive bounds on a number of characters, items or properties.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct CountRange {
    pub min: u32,
    pub max: Option<u32>,
}

impl CountRange {
    pub fn is_empty(self) -> bool {
        !self.contains_count(self.min as usize)
    }

    pub fn contains_count(self, count: usize) -> bool {
        count >= self.min as usize && self.max.is_none_or(|max| count <= max as usize)
    }

    /// Returns the bounds on what follows the first `count` elements.
    pub fn subtract_count(self, count: usize) -> Self {
        let subtract = |bound: u32| (bound as usize).saturating_sub(count) as u32;
        Self { min: subtract(self.min), max: self.max.map(subtract) }
    }

    /// Returns the Lark expression that repeats `expression`.
    pub fn format_repetition(self, expression: &str) -> String {
        match self.max {
            Some(0) => r#""""#.into(),
            max => format!("({expression}){{{},{}}}", self.min, max.map(|max| max.to_string()).unwrap_or_default()),
        }
    }
}

#[derive(Default)]
pub struct Terminals {
    expressions: IndexSet<Expression>,
    automata: HashMap<Terminal, Regex>,
    written_terminals: HashSet<Terminal>,
    /// By a terminal for a part of a JSON string: that for the text which the part stands for.
    pub unquoted_forms: HashMap<Terminal, Terminal>,
    /// By the ranges of a class: the terminal for the spellings of its characters in a JSON string.
    pub character_classes: HashMap<Vec<(char, char)>, Terminal>,
}

impl Terminals {
    fn add_expression(&mut self, expression: Expression) -> Terminal {
        match expression {
            Expression::Sequence(parts) | Expression::Union(parts) | Expression::Intersection(parts)
                if parts.len() == 1 =>
            {
                parts[0]
            }
            _ => Terminal(self.expressions.insert_full(expression).0),
        }
    }

    /// `regex` must not be empty, and must escape slashes and line feeds.
    pub fn add_regex(&mut self, regex: impl Into<String>) -> Terminal {
        self.add_expression(Expression::Regex(regex.into()))
    }

    /// The result may only be a part of another terminal.
    pub fn add_literal(&mut self, text: &str) -> Terminal {
        self.add_expression(Expression::Literal(text.into()))
    }

    pub fn add_sequence(&mut self, parts: impl Into<Vec<Terminal>>) -> Terminal {
        self.add_expression(Expression::Sequence(parts.into()))
    }

    pub fn add_union(&mut self, parts: impl Into<Vec<Terminal>>) -> Terminal {
        self.add_expression(Expression::Union(parts.into()))
    }

    /// Neither `sequences` nor any of them may be empty. The result has no unquoted form.
    pub fn add_sequence_union(&mut self, sequences: Vec<Vec<Terminal>>) -> Terminal {
        self.add_expression(Expression::SequenceUnion(sequences))
    }

    /// `parts` must not be empty.
    pub fn add_intersection(&mut self, parts: impl Into<Vec<Terminal>>) -> Terminal {
        self.add_expression(Expression::Intersection(parts.into()))
    }

    pub fn add_difference(&mut self, terminal: Terminal, excluded: &[Terminal]) -> Terminal {
        if excluded.is_empty() {
            return terminal;
        }
        let excluded = self.add_union(excluded);
        let complement = self.add_expression(Expression::Complement(excluded));
        self.add_intersection([terminal, complement])
    }

    pub fn add_repetition(&mut self, terminal: Terminal, counts: CountRange) -> Terminal {
        if counts.is_empty() {
            self.add_union([])
        } else {
            self.add_expression(Expression::Repetition(terminal, counts))
        }
    }

    /// Returns the terminal for the texts that the JSON strings of `terminal` stand for.
    pub fn add_unquoted_form(&mut self, terminal: Terminal) -> Terminal {
        if let Some(&unquoted) = self.unquoted_forms.get(&terminal) {
            return unquoted;
        }
        let mut expression = self.expressions[terminal.0].clone();
        let parts = match &mut expression {
            Expression::Regex(_) | Expression::Literal(_) | Expression::SequenceUnion(_) => {
                unreachable!("each character of a string has an unquoted form")
            }
            Expression::Sequence(parts) | Expression::Union(parts) | Expression::Intersection(parts) => &mut parts[..],
            Expression::Complement(part) | Expression::Repetition(part, _) => std::slice::from_mut(part),
        };
        parts.iter_mut().for_each(|part| *part = self.add_unquoted_form(*part));
        self.add_expression(expression)
    }

    pub fn is_empty(&mut self, terminal: Terminal) -> SchemaResult<bool> {
        Ok(self.get_automaton(terminal)?.always_empty())
    }

    pub fn matches_text(&mut self, terminal: Terminal, text: &str) -> SchemaResult<bool> {
        Ok(self.get_automaton(terminal)?.is_match(text))
    }

    /// Like `matches_text`, but subtracts the automaton's growth from `free_byte_count`, and fails if that is exhausted.
    pub fn matches_long_text(
        &mut self,
        terminal: Terminal,
        text: &str,
        free_byte_count: &mut usize,
    ) -> SchemaResult<bool> {
        let automaton = self.get_automaton(terminal)?;
        let (max_byte_count, mut state) = (automaton.num_bytes() + *free_byte_count, automaton.initial_state());
        for bytes in text.as_bytes().chunks(64) {
            state = automaton.transition_bytes(state, bytes);
            *free_byte_count = max_byte_count.checked_sub(automaton.num_bytes()).ok_or(TOO_COMPLEX)?;
        }
        Ok(automaton.is_accepting(state))
    }

    fn get_automaton(&mut self, terminal: Terminal) -> SchemaResult<&mut Regex> {
        if !self.automata.contains_key(&terminal) {
            let mut builder = RegexBuilder::new();
            let automaton = (self.build_expression(terminal, &mut builder, &mut HashMap::new()))
                .and_then(|expression| builder.into_regex_limited(expression, EMPTINESS_FUEL));
            self.automata.insert(terminal, automaton.map_err(|_| TOO_COMPLEX)?);
        }
        Ok(self.automata.get_mut(&terminal).expect("the automaton was inserted"))
    }

    fn build_expression(
        &self,
        terminal: Terminal,
        builder: &mut RegexBuilder,
        built: &mut HashMap<Terminal, ExprRef>,
    ) -> anyhow::Result<ExprRef> {
        if let Some(&expression) = built.get(&terminal) {
            return Ok(expression);
        }
        let mut build = |&part: &Terminal| self.build_expression(part, builder, built).map(RegexAst::ExprRef);
        let tree = match &self.expressions[terminal.0] {
            Expression::Regex(regex) => RegexAst::Regex(regex.clone()),
            Expression::Literal(text) => RegexAst::Literal(text.clone()),
            Expression::Sequence(parts) => RegexAst::Concat(parts.iter().map(build).collect::<Result<_, _>>()?),
            Expression::Union(parts) => RegexAst::Or(parts.iter().map(build).collect::<Result<_, _>>()?),
            Expression::SequenceUnion(sequences) => {
                let build_sequence =
                    |parts: &Vec<_>| parts.iter().map(&mut build).collect::<Result<_, _>>().map(RegexAst::Concat);
                RegexAst::Or(sequences.iter().map(build_sequence).collect::<Result<_, _>>()?)
            }
            Expression::Intersection(parts) => RegexAst::And(parts.iter().map(build).collect::<Result<_, _>>()?),
            Expression::Complement(part) => RegexAst::Not(Box::new(build(part)?)),
            Expression::Repetition(part, counts) => {
                RegexAst::Repeat(Box::new(build(part)?), counts.min, counts.max.unwrap_or(u32::MAX))
            }
        };
        let expression = builder.mk(&tree)?;
        built.insert(terminal, expression);
        Ok(expression)
    }

    /// Appends the Lark definitions that `source` still lacks for `terminal`, and returns its name.
    pub fn write_definitions(&mut self, terminal: Terminal, source: &mut String) -> String {
        let format_name = |terminal: &Terminal| match &self.expressions[terminal.0] {
            Expression::Literal(text) => quote_literal(text),
            _ => format!("T{}", terminal.0),
        };
        let mut pending_terminals = vec![terminal];
        while let Some(terminal) = pending_terminals.pop() {
            if !self.written_terminals.insert(terminal) {
                continue;
            }
            let mut join = |parts: &[Terminal], separator: &str| {
                pending_terminals.extend(parts);
                Vec::from_iter(parts.iter().map(format_name)).join(separator)
            };
            let expression = match &self.expressions[terminal.0] {
                Expression::Regex(regex) => format!("/{regex}/"),
                Expression::Literal(_) => continue,
                Expression::Sequence(parts) if parts.is_empty() => r#""""#.into(),
                Expression::Union(parts) if parts.is_empty() => r"/[^\s\S]/".into(),
                Expression::Sequence(parts) => join(parts, " "),
                Expression::Union(parts) => join(parts, "|"),
                Expression::SequenceUnion(sequences) => {
                    Vec::from_iter(sequences.iter().map(|parts| join(parts, " "))).join("|")
                }
                Expression::Intersection(parts) => join(parts, "&"),
                &Expression::Complement(part) => format!("~{}", join(&[part], "")),
                &Expression::Repetition(part, counts) => counts.format_repetition(&join(&[part], "")),
            };
            *source += &format!("{}: {expression}\n", format_name(&terminal));
        }
        format_name(&terminal)
    }
}

/// Returns a regular expression for the four hexadecimal digits of each of `first..=last`.
pub fn format_code_unit_range(first: u32, last: u32) -> String {
    let (mut alternatives, mut value) = (Vec::new(), first);
    while value <= last {
        let is_whole_block = |size: u32| value.is_multiple_of(size) && value + size - 1 <= last;
        let free_count = (1..4).take_while(|&count| is_whole_block(16u32.pow(count))).count();
        let block_size = 16u32.pow(free_count as u32);
        let digit = value / block_size % 16;
        let block_count = ((last + 1 - value) / block_size).min(16 - digit);
        let prefix = &format!("{value:04x}")[..3 - free_count];
        let digits = String::from_iter((digit..digit + block_count).filter_map(|digit| char::from_digit(digit, 16)));
        alternatives.push(format!("{prefix}[{digits}]{}", "[0-9a-f]".repeat(free_count)));
        value += block_count * block_size;
    }
    format!("(?i:{})", alternatives.join("|"))
}
