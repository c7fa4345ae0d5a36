//! Keeps a template from assembling a control token's spelling from parts of client text.

use std::collections::BTreeMap;

use super::clock::RequestTime;
use super::conversation::Conversation;
use super::{ChatInput, ChatTemplate};
use crate::error::TextError;
use crate::escape::{EscapeRules, Escaper, KEY_MARKER, remove_escapes};

fn create_assembly_error() -> TextError {
    let cause =
        "it would turn a key or a text of the request into a control token; rename that key or reword that text";
    TextError::TemplateFailed(cause.into())
}

impl ChatTemplate {
    /// Renders `text`, which is that of `conversation`, again with more breaks. The template may have completed a
    /// fragment to a spelling, as `'<' ~ key ~ '>'` does with the key `tool_call`, or joined two by removing text.
    ///
    /// A fragment that is a word or a string literal of the template, such as `name`, may be one that it looks up. It is
    /// broken only if the text stays the same. The template bounds the number of these, and thus of renderings.
    pub(super) fn break_fragments(
        &self,
        input: &ChatInput,
        escaper: &Escaper,
        time: &RequestTime,
        conversation: &Conversation,
        mut text: String,
    ) -> Result<String, TextError> {
        let render_with = |rules: &EscapeRules| {
            let result = Conversation::new(self, input, escaper, rules, time)?.render_text(self.call_convention);
            result.map_err(|error| self.describe_failure(&error))
        };
        let (mut rules, mut variants_by_fragment) = (EscapeRules::default(), BTreeMap::<String, Vec<&str>>::new());
        for fragment in escaper.find_fragments(conversation.short_texts.iter().map(String::as_str).collect(), &text) {
            let lowercase = fragment.to_ascii_lowercase();
            if self.source_words.contains(&lowercase) || self.has_string_literal(&lowercase) {
                variants_by_fragment.entry(lowercase).or_default().push(fragment);
            } else {
                rules.broken_fragments.insert(fragment);
            }
        }
        if !rules.broken_fragments.is_empty() {
            text = render_with(&rules)?;
        }
        // A key that the template names is one that it may look up.
        let mut reducible_keys = escaper.find_reducible_keys(&conversation.keys, &text);
        reducible_keys.retain(|key| !self.source.contains(key));
        // A single break affects the fewest filters, but a filter may remove it with the key's prefix.
        for is_fully_broken in [false, true].into_iter().filter(|_| !reducible_keys.is_empty()) {
            let mut candidate_rules = rules.clone();
            match is_fully_broken {
                true => candidate_rules.fully_broken_texts.extend(&reducible_keys),
                false => candidate_rules.broken_fragments.extend(&reducible_keys),
            }
            let candidate = render_with(&candidate_rules)?;
            if escaper.count_spellings(&candidate) < escaper.count_spellings(&text) {
                if remove_escapes(&candidate) != remove_escapes(&text) {
                    return Err(create_assembly_error());
                }
                (rules, text) = (candidate_rules, candidate);
            }
        }
        for variants in variants_by_fragment.into_values() {
            let mut candidate_rules = rules.clone();
            candidate_rules.broken_fragments.extend(&variants);
            match render_with(&candidate_rules) {
                Ok(candidate) if remove_escapes(&candidate) == remove_escapes(&text) => {
                    (rules, text) = (candidate_rules, candidate)
                }
                // The template looks the fragment up. A marked copy of each such key shows whether it also wraps it.
                _ => {
                    let probe =
                        render_with(&EscapeRules { marked_keys: variants, ..rules.clone() }).unwrap_or_default();
                    if escaper.count_spellings(&probe.replace(KEY_MARKER, "")) > escaper.count_spellings(&probe) {
                        return Err(create_assembly_error());
                    }
                }
            }
        }
        if !conversation.has_initial_character {
            return Ok(text);
        }
        match render_with(&EscapeRules { intact_tags: Some(&self.source_tags), ..rules })? {
            candidate if remove_escapes(&candidate) == remove_escapes(&text) => Ok(candidate),
            candidate if escaper.count_spellings(&candidate) < escaper.count_spellings(&text) => {
                Err(create_assembly_error())
            }
            _ => Ok(text),
        }
    }
}
