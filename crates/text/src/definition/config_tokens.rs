//! The tokens that Transformers takes from the files beside `tokenizer.json`.

use std::collections::{BTreeMap, HashMap, HashSet};

use serde_json::Value;

use super::directory::read_id;
use crate::error::TextLoadError;
use crate::tokenizer::{AddedToken, describe_failure};

/// The content of each file, or `null` if it does not exist.
pub(super) struct TokenConfig {
    pub tokenizer_config: Value,
    pub special_tokens_map: Value,
    /// `added_tokens.json`.
    pub added_token_ids: Value,
}

/// `entry` is a spelling, or an object with one in `content`.
pub(super) fn get_spelling(entry: &Value) -> Option<&str> {
    entry.as_str().or(entry["content"].as_str())
}

fn list_members(object: &Value) -> impl Iterator<Item = (&String, &Value)> {
    object.as_object().into_iter().flatten()
}

impl TokenConfig {
    /// Returns the files that name special tokens. The second takes precedence.
    fn list_naming_files(&self) -> [&Value; 2] {
        match self.tokenizer_config.get("added_tokens_decoder") {
            Some(_) => [&self.special_tokens_map, &self.tokenizer_config],
            None => [&self.tokenizer_config, &self.special_tokens_map],
        }
    }

    /// Returns the template variables, such as `pad_token`, with their spellings.
    pub(super) fn list_named_tokens(&self) -> BTreeMap<String, String> {
        let entries = self.list_naming_files().into_iter().flat_map(|file| {
            let standard_entries = list_members(file).filter(|(name, _)| name.ends_with("_token"));
            standard_entries.chain(list_members(&file["extra_special_tokens"]))
        });
        entries.filter_map(|(name, entry)| Some((name.clone(), get_spelling(entry)?.to_owned()))).collect()
    }

    fn list_special_spellings(&self) -> Vec<String> {
        let lists = (self.list_naming_files().into_iter())
            .flat_map(|file| [&file["additional_special_tokens"], &file["extra_special_tokens"]]);
        let unnamed_spellings = lists.filter_map(Value::as_array).flatten().filter_map(get_spelling).map(String::from);
        self.list_named_tokens().into_values().chain(unnamed_spellings).collect()
    }

    /// Returns the tokens that the files declare with an ID.
    fn list_declared_tokens(&self, special_spellings: &[String]) -> Result<Vec<AddedToken>, TextLoadError> {
        let Some(decoder) = self.tokenizer_config.get("added_tokens_decoder") else {
            let create_token = |(content, id): (&String, &Value)| {
                let (id, special) = (read_id(id)?, special_spellings.contains(content));
                Some(AddedToken { id, content: content.clone(), special, normalized: !special, ..Default::default() })
            };
            return Ok(list_members(&self.added_token_ids).filter_map(create_token).collect());
        };
        let parse_entry = |(id, entry): (&String, &Value)| {
            let token: AddedToken = serde_json::from_value(entry.clone()).ok()?;
            let normalized = entry["normalized"].as_bool().unwrap_or(!token.special);
            Some(AddedToken { id: id.parse().ok()?, normalized, ..token })
        };
        let describe_entry =
            |id| describe_failure(format!("entry {id:?} of added_tokens_decoder is not an added token"));
        list_members(decoder).map(|entry| parse_entry(entry).ok_or_else(|| describe_entry(entry.0))).collect()
    }

    /// Returns `tokens`, which are those of `tokenizer.json`, with the files' additions and changes. A spelling keeps
    /// the ID that `tokenizer.json` gives it. No token gets an ID that no file declares, since it has no embedding.
    pub(super) fn merge_tokens(
        &self,
        mut tokens: Vec<AddedToken>,
        vocabulary: &Value,
    ) -> Result<Vec<AddedToken>, TextLoadError> {
        let special_spellings = self.list_special_spellings();
        let mut indexes: HashMap<String, usize> = tokens.iter().map(|token| token.content.clone()).zip(0..).collect();
        let mut used_ids: HashSet<u32> = list_members(vocabulary)
            .filter_map(|(_, id)| read_id(id))
            .chain(tokens.iter().map(|token| token.id))
            .collect();
        let overrides_flags = self.tokenizer_config.get("added_tokens_decoder").is_some();
        for token in self.list_declared_tokens(&special_spellings)? {
            if let Some(&index) = indexes.get(&token.content) {
                if overrides_flags {
                    // A special token stays special, or a client could spell it.
                    let AddedToken { id, special, .. } = tokens[index];
                    tokens[index] = AddedToken { id, special: special || token.special, ..token };
                }
            } else if !token.content.is_empty()
                && let Some(id) =
                    read_id(&vocabulary[&token.content]).or_else(|| used_ids.insert(token.id).then_some(token.id))
            {
                indexes.insert(token.content.clone(), tokens.len());
                tokens.push(AddedToken { id, ..token });
            }
        }
        for content in special_spellings {
            if let Some(id) = read_id(&vocabulary[&content]).filter(|_| !indexes.contains_key(&content)) {
                indexes.insert(content.clone(), tokens.len());
                tokens.push(AddedToken { id, content, special: true, ..AddedToken::default() });
            }
        }
        Ok(tokens)
    }
}
