//! How a grammar refers to sets of numbers.
//!
//! The parser reads the first byte of a number, and after its end a tag with the IDs of all rules that it satisfies, so
//! alternatives that differ in their numbers stay exact. `TAG_START`, `?`, an ID and `!` ask whether the parser expects
//! that rule. Each rule's sets are a comment in the grammar.

use serde::{Deserialize, Serialize};

use super::prefix::NumberPrefix;
use super::range::{Completion, NumberRange};

pub const TAG_START: u8 = 1;
/// A line that the grammars of release 0.5.0 and earlier lack.
pub const GRAMMAR_COMMENT: &str = "//checked values";
const COMMENT_START: &str = "//numbers ";

#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(untagged)]
pub enum NumberSet {
    Range(NumberRange),
    /// The start of an unquoted string constant, where a number may start too.
    Text(String),
}

/// Returns the expression of a terminal, and the comment. A grammar must have its rules in the order of their IDs, from 1.
pub fn format_number_terminal(rule_id: usize, sets: &[NumberSet]) -> String {
    let sets = serde_json::to_string(sets).expect("the sets are valid JSON");
    // A query never gets its second `!`, so it ends no lexeme.
    format!("/[-0-9]\\x{TAG_START:02x}(\\?{rule_id}!!|([0-9]+,)*{rule_id},[0-9,]*;)/\n{COMMENT_START}{sets}")
}

/// The sets of each rule, by its ID minus 1.
pub struct NumberRules(Vec<Vec<NumberSet>>);

/// A number whose end the reply has not reached.
#[derive(Clone)]
pub struct OpenNumber {
    text: String,
    /// (rule ID, index) of each set in which `text` starts a member.
    sets: Vec<(usize, usize)>,
    /// True from the byte after which only an exponent can make the number valid, until an exponent has done so.
    pub is_tentative: bool,
}

impl OpenNumber {
    /// Returns whether the text ends with a point and any number of zeros.
    pub fn has_zero_fraction(&self) -> bool {
        self.text.trim_end_matches('0').ends_with('.')
    }

    /// Returns whether the text is that of `integer`, followed by a point and any number of zeros.
    pub fn has_value_of(&self, integer: &Self) -> bool {
        self.text.trim_end_matches('0').strip_suffix('.') == Some(&integer.text)
    }

    pub fn has_digit(&self) -> bool {
        self.text != "-"
    }
}

impl NumberRules {
    /// Returns `None` without `GRAMMAR_COMMENT`.
    pub fn parse_grammar(grammar: &str) -> Option<serde_json::Result<Self>> {
        grammar.lines().find(|&line| line == GRAMMAR_COMMENT)?;
        let comments = grammar.lines().filter_map(|line| line.strip_prefix(COMMENT_START));
        Some(comments.map(serde_json::from_str).collect::<Result<_, _>>().map(Self))
    }

    pub fn get_rule_count(&self) -> usize {
        self.0.len()
    }

    pub fn has_text_set(&self) -> bool {
        self.0.iter().flatten().any(|set| matches!(set, NumberSet::Text(_)))
    }

    fn list_sets<'a>(&'a self, number: &'a OpenNumber) -> impl Iterator<Item = (usize, &'a NumberSet)> {
        number.sets.iter().map(|&(rule_id, index)| (rule_id, &self.0[rule_id - 1][index]))
    }

    /// Returns a number without text.
    pub fn start_number(&self, rule_ids: &[usize]) -> OpenNumber {
        let list_sets = |&rule_id: &usize| (0..self.0[rule_id - 1].len()).map(move |index| (rule_id, index));
        let sets = rule_ids.iter().flat_map(list_sets).collect();
        OpenNumber { text: String::new(), sets, is_tentative: false }
    }

    /// Returns `None` if the result can become no valid value.
    pub fn append_byte(&self, number: &OpenNumber, byte: u8) -> Option<OpenNumber> {
        let text = format!("{}{}", number.text, char::from(byte));
        let (prefix, mut sets, mut best_completion) = (NumberPrefix::parse_text(&text), number.sets.clone(), None);
        sets.retain(|&(rule_id, index)| {
            let completion = match &self.0[rule_id - 1][index] {
                NumberSet::Range(range) => {
                    // Typed clients refuse `1.0` for an integer. If another set needs the point, it stays valid in all.
                    let needs_exponent = byte == b'.' && range.has_only_integers();
                    let completion = prefix.as_ref().and_then(|prefix| range.find_completion(prefix));
                    completion.map(|completion| if needs_exponent { Completion::Exponent } else { completion })
                }
                NumberSet::Text(constant) => constant.starts_with(&text).then_some(Completion::Digits),
            };
            best_completion = best_completion.max(completion);
            completion.is_some()
        });
        let is_tentative = best_completion? == Completion::Exponent || number.is_tentative;
        let mut number = OpenNumber { text, sets, is_tentative: false };
        number.is_tentative = is_tentative && !(number.text.contains(['e', 'E']) && self.format_tag(&number).is_some());
        Some(number)
    }

    /// Returns whether `number` is a valid integer that must end if a zero fraction is dropped. Any digit would multiply it.
    pub fn ends_at_point(&self, number: &OpenNumber) -> bool {
        !number.text.contains(['.', 'e', 'E'])
            && self.format_tag(number).is_some()
            && self.append_byte(number, b'.').is_none_or(|number| number.is_tentative)
    }

    /// Returns what the parser reads at the end of `number`, or `None` if it is tentative or not valid as it is.
    pub fn format_tag(&self, number: &OpenNumber) -> Option<String> {
        let prefix = NumberPrefix::parse_text(&number.text);
        let satisfied_sets = self.list_sets(number).filter(|(_, set)| match set {
            NumberSet::Range(range) => prefix.as_ref().is_some_and(|prefix| range.contains_number(prefix)),
            NumberSet::Text(constant) => *constant == number.text,
        });
        let rule_ids = String::from_iter(satisfied_sets.map(|(rule_id, _)| format!("{rule_id},")));
        (!rule_ids.is_empty() && !number.is_tentative).then(|| format!("{}{rule_ids};", char::from(TAG_START)))
    }

    /// Returns whether `byte` may replace a masked token. An exponent would be arbitrary where digits can make `number` valid.
    pub fn is_substitute_byte(&self, number: &OpenNumber, byte: u8) -> bool {
        !b"eE".contains(&byte)
            || self.format_tag(number).is_some()
            || self.list_sets(number).any(|(_, set)| matches!(set, NumberSet::Text(_)))
    }
}
