//! The saved form of prompts, tokens and tombstone headers: postcard inside a MessagePack binary value.
//!
//! Format 3 saved MessagePack arrays, which are up to 1.7 times as large. Postcard saves fields by position, so the types
//! here must never change.

use std::borrow::Cow;
use std::marker::PhantomData;

use caldera_engine::{FinishReason, TokenLogprobs};
use serde::de::value::SeqAccessDeserializer;
use serde::de::{DeserializeOwned, Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::ByteBuf;

use crate::api::Token;
use crate::record::encode_value;

pub fn pack_list(values: &[impl Serialize]) -> ByteBuf {
    encode_value(&values).into()
}

pub enum SavedList<P, A> {
    /// From `pack_list`.
    Packed(Vec<P>),
    Array(Vec<A>),
}

struct ListVisitor<P, A>(PhantomData<(P, A)>);

impl<'a, P: DeserializeOwned, A: Deserialize<'a>> Visitor<'a> for ListVisitor<P, A> {
    type Value = SavedList<P, A>;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a packed list or an array")
    }

    fn visit_bytes<E: Error>(self, bytes: &[u8]) -> Result<Self::Value, E> {
        postcard::from_bytes_exact(bytes).map(SavedList::Packed).map_err(E::custom)
    }

    fn visit_seq<S: SeqAccess<'a>>(self, sequence: S) -> Result<Self::Value, S::Error> {
        Vec::deserialize(SeqAccessDeserializer::new(sequence)).map(SavedList::Array)
    }
}

impl<'a, P: DeserializeOwned, A: Deserialize<'a>> Deserialize<'a> for SavedList<P, A> {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(ListVisitor(PhantomData))
    }
}

/// For `#[serde(with)]`.
pub mod token_ids {
    use super::*;

    pub fn serialize<S: Serializer>(token_ids: &[u32], serializer: S) -> Result<S::Ok, S::Error> {
        pack_list(token_ids).serialize(serializer)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Vec<u32>, D::Error> {
        let (SavedList::Packed(token_ids) | SavedList::Array(token_ids)) = SavedList::deserialize(deserializer)?;
        Ok(token_ids)
    }
}

/// For `#[serde(with)]`. Tombstones are permanent, so their size matters.
pub mod header {
    use std::sync::Arc;

    use super::*;
    use crate::api::RequestId;
    use crate::record::Version;
    use crate::tombstone::RequestHeader;
    use crate::usage::UsageAccount;

    #[derive(Serialize, Deserialize)]
    #[serde(remote = "RequestHeader")]
    struct Fields {
        #[serde(with = "crate::store::stored::StoredUsageAccount")]
        account: UsageAccount,
        key_generation: u32,
        #[serde(with = "crate::store::stored::StoredVersion")]
        order: Version,
        first_choice_id: Option<RequestId>,
        prompt_token_count: u32,
        forced_token_count: u32,
        output_token_count: u32,
    }

    #[derive(Serialize, Deserialize)]
    struct PackedHeader(#[serde(with = "Fields")] RequestHeader);

    pub fn serialize<S: Serializer>(header: &Option<Arc<RequestHeader>>, serializer: S) -> Result<S::Ok, S::Error> {
        header.as_deref().map(|header| ByteBuf::from(encode_value(&PackedHeader(header.clone())))).serialize(serializer)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Option<Arc<RequestHeader>>, D::Error> {
        let bytes = ByteBuf::deserialize(deserializer)?;
        postcard::from_bytes_exact(&bytes).map(|PackedHeader(header)| Some(Arc::new(header))).map_err(D::Error::custom)
    }
}

#[derive(Serialize, Deserialize)]
pub struct PackedToken<'a> {
    id: u32,
    logprobs: Option<PackedLogprobs<'a>>,
    finish: Option<PackedFinishReason>,
}

#[derive(Serialize, Deserialize)]
struct PackedLogprobs<'a>(f32, Cow<'a, [(u32, f32)]>);

#[derive(Serialize, Deserialize)]
struct PackedFinishReason(#[serde(with = "super::stored::StoredFinishReason")] FinishReason);

impl<'a> From<&'a Token> for PackedToken<'a> {
    fn from(Token { id, logprobs, finish }: &'a Token) -> Self {
        let logprobs =
            logprobs.as_ref().map(|values| PackedLogprobs(values.logprob, Cow::Borrowed(&values.top_logprobs)));
        Self { id: *id, logprobs, finish: finish.map(PackedFinishReason) }
    }
}

impl From<PackedToken<'_>> for Token {
    fn from(PackedToken { id, logprobs, finish }: PackedToken) -> Self {
        let logprobs = logprobs.map(|values| TokenLogprobs { logprob: values.0, top_logprobs: values.1.into_owned() });
        Self { id, logprobs, finish: finish.map(|reason| reason.0) }
    }
}
