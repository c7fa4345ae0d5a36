//! The saved form of a request's body.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use caldera_engine::{Attachment, SamplingParameters, SchedulingPolicy, ServiceClass, Tile};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{StoredVersion, decode_named, encode_named, is_default};
use crate::api::{Idempotency, NewRequest, Owner, RequestId, RequestMetadata};
use crate::marker::EpochId;
use crate::record::{Body, Fingerprint, Version};
use crate::store::StoreResult;

define_optional!(optional_idempotency, Idempotency, "StoredIdempotency");

#[derive(Serialize, Deserialize)]
#[serde(remote = "NewRequest", deny_unknown_fields)]
struct StoredRequest {
    #[serde(rename = "o", alias = "owner")]
    #[serde(with = "StoredOwner")]
    owner: Owner,
    #[serde(with = "optional_idempotency", default, skip_serializing_if = "is_default")]
    idempotency: Option<Idempotency>,
    #[serde(rename = "p", alias = "prompt")]
    #[serde(with = "crate::store::packed::token_ids")]
    prompt: Vec<u32>,
    #[serde(rename = "att", with = "attachment_list", default, skip_serializing_if = "Vec::is_empty")]
    attachments: Vec<Attachment>,
    #[serde(rename = "s", alias = "sampling")]
    #[serde(with = "StoredSampling")]
    sampling: SamplingParameters,
    #[serde(rename = "max", alias = "max_token_count")]
    #[serde(default, skip_serializing_if = "is_default")]
    max_token_count: Option<u32>,
    #[serde(default, skip_serializing_if = "is_default")]
    stop_token_ids: Vec<u32>,
    #[serde(rename = "out", alias = "output_options_json")]
    output_options_json: String,
    #[serde(default, skip_serializing_if = "is_default")]
    is_background: bool,
    #[serde(rename = "pr", alias = "presentation")]
    #[serde(with = "serde_bytes")]
    presentation: Vec<u8>,
    #[serde(with = "serde_bytes", default, skip_serializing_if = "is_default")]
    cache_partition: Option<[u8; 32]>,
    #[serde(rename = "m", alias = "metadata")]
    #[serde(with = "StoredRequestMetadata", default, skip_serializing_if = "is_default")]
    metadata: RequestMetadata,
    #[serde(default, skip_serializing_if = "is_default")]
    constraint_json: Option<String>,
    #[serde(default, skip_serializing_if = "is_default")]
    max_retention_s: Option<u32>,
    #[serde(with = "StoredPolicy", default, skip_serializing_if = "is_default")]
    policy: SchedulingPolicy,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Attachment", deny_unknown_fields)]
struct StoredAttachment {
    first_position: u32,
    token_count: u32,
    #[serde(with = "StoredTile")]
    tile: Tile,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Tile", deny_unknown_fields)]
struct StoredTile {
    width: u32,
    height: u32,
    #[serde(with = "serde_bytes")]
    digest: [u8; 32],
    #[serde(rename = "png")]
    compressed_pixels: Bytes,
}

mod attachment_list {
    use super::*;

    #[derive(Serialize, Deserialize)]
    struct Element(#[serde(with = "StoredAttachment")] Attachment);

    pub fn serialize<S: Serializer>(attachments: &[Attachment], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(attachments.iter().cloned().map(Element))
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Vec<Attachment>, D::Error> {
        Ok(Vec::<Element>::deserialize(deserializer)?.into_iter().map(|element| element.0).collect())
    }
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "SchedulingPolicy", deny_unknown_fields)]
struct StoredPolicy {
    #[serde(with = "StoredServiceClass")]
    class: ServiceClass,
    #[serde(default, skip_serializing_if = "is_default")]
    max_running_count: Option<u32>,
    #[serde(default, skip_serializing_if = "is_default")]
    max_waiting_count: Option<u32>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "ServiceClass")]
enum StoredServiceClass {
    Interactive,
    Batch,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "RequestMetadata", deny_unknown_fields)]
struct StoredRequestMetadata {
    #[serde(rename = "k", alias = "key_name")]
    key_name: String,
    #[serde(rename = "t", alias = "created_unix_s")]
    created_unix_s: u64,
    #[serde(rename = "l", alias = "labels")]
    labels: BTreeMap<String, String>,
    #[serde(default, skip_serializing_if = "is_default")]
    choice_count: u32,
    #[serde(with = "optional_idempotency", default, skip_serializing_if = "is_default")]
    call_idempotency: Option<Idempotency>,
    #[serde(default, skip_serializing_if = "is_default")]
    repeats_prompt: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    has_forced_prompt_copy: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    key_generation: u32,
    #[serde(default, skip_serializing_if = "is_default")]
    has_shared_cache: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    min_retention_s: u32,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "SamplingParameters", deny_unknown_fields)]
struct StoredSampling {
    #[serde(rename = "t", alias = "temperature")]
    temperature: f32,
    #[serde(rename = "p", alias = "top_p")]
    top_p: f32,
    #[serde(default, skip_serializing_if = "is_default")]
    top_k: u32,
    #[serde(default, skip_serializing_if = "is_default")]
    min_p: f32,
    #[serde(rename = "s", alias = "seed")]
    seed: u64,
    #[serde(default, skip_serializing_if = "is_default")]
    presence_penalty: f32,
    #[serde(default, skip_serializing_if = "is_default")]
    frequency_penalty: f32,
    #[serde(default, skip_serializing_if = "is_default")]
    logit_bias: Vec<(u32, f32)>,
    #[serde(default, skip_serializing_if = "is_default")]
    top_logprob_count: Option<u8>,
    #[serde(rename = "r", alias = "repetition_penalty")]
    #[serde(default = "get_neutral_penalty")]
    repetition_penalty: f32,
    #[serde(default, skip_serializing_if = "is_default")]
    min_token_count: u32,
    #[serde(default, skip_serializing_if = "is_default")]
    forced_token_ids: Vec<u32>,
}

fn get_neutral_penalty() -> f32 {
    1.0
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Owner")]
struct StoredOwner(#[serde(with = "serde_bytes")] [u8; 32]);

#[derive(Serialize, Deserialize)]
#[serde(remote = "Idempotency", deny_unknown_fields)]
struct StoredIdempotency {
    #[serde(with = "serde_bytes")]
    key_hash: [u8; 32],
    #[serde(with = "serde_bytes")]
    body_hash: [u8; 32],
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Fingerprint", deny_unknown_fields)]
struct StoredFingerprint {
    #[serde(rename = "e", alias = "engine")]
    #[serde(with = "serde_bytes")]
    engine: [u8; 32],
    #[serde(rename = "t", alias = "tokenizer")]
    #[serde(with = "serde_bytes")]
    tokenizer: [u8; 32],
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredBody {
    #[serde(rename = "r", alias = "request")]
    #[serde(serialize_with = "StoredRequest::serialize", deserialize_with = "deserialize_request")]
    request: Arc<NewRequest>,
    #[serde(rename = "f", alias = "fingerprint")]
    #[serde(with = "StoredFingerprint")]
    fingerprint: Fingerprint,
    #[serde(rename = "o", alias = "order")]
    #[serde(with = "StoredVersion")]
    order: Version,
    #[serde(rename = "e", alias = "epoch_id")]
    #[serde(default, skip_serializing_if = "is_default")]
    epoch_id: EpochId,
}

fn deserialize_request<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Arc<NewRequest>, D::Error> {
    StoredRequest::deserialize(deserializer).map(Arc::new)
}

pub fn encode_body(Body { request, fingerprint, order, epoch_id }: &Body) -> Vec<u8> {
    encode_named(&StoredBody {
        request: Arc::clone(request),
        fingerprint: *fingerprint,
        order: *order,
        epoch_id: *epoch_id,
    })
}

pub fn decode_body(id: RequestId, bytes: &[u8]) -> StoreResult<Arc<Body>> {
    let StoredBody { request, fingerprint, order, epoch_id } = decode_named(bytes, || format!("the body of {id}"))?;
    Ok(Arc::new(Body { request, fingerprint, order, epoch_id }))
}
