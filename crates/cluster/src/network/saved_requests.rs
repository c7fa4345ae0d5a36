//! The operator's access to the saved requests of all owners. No answer has client text, or a label.

use anyhow::{Result, anyhow};
use caldera_requests::{
    ActionResult, RequestAction, RequestBackend, RequestError, RequestFilter, RequestService, Usage, UsageFilter,
    apply_action_to_all_matches,
};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncWrite};

use super::wire::{read_message, write_message};

const ITEMS_PER_MESSAGE: usize = 1024;

/// An empty list follows the last part.
type AnswerPart<T> = Result<Vec<T>, RequestError>;

pub(super) async fn send_query<T: DeserializeOwned>(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    query: &impl Serialize,
) -> Result<Vec<T>> {
    write_message(stream, query).await?;
    let mut items = Vec::new();
    loop {
        match read_message::<AnswerPart<T>>(stream).await?.map_err(|error| anyhow!(error))? {
            part if part.is_empty() => return Ok(items),
            part => items.extend(part),
        }
    }
}

async fn write_answer<T: Clone + Serialize>(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    answer: AnswerPart<T>,
) -> Result<()> {
    let Ok(items) = &answer else { return write_message(stream, &answer).await };
    for part in items.chunks(ITEMS_PER_MESSAGE).chain([&[][..]]) {
        write_message(stream, &AnswerPart::Ok(part.to_vec())).await?;
    }
    Ok(())
}

/// `requests` is `None` until the node has opened its store.
pub(super) async fn answer_action(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    requests: Option<RequestService>,
) -> Result<()> {
    let (action, filter): (RequestAction, RequestFilter) = read_message(stream).await?;
    let result =
        async { apply_action_to_all_matches(&requests.ok_or(RequestError::Unavailable)?, action, filter).await }.await;
    let ActionResult { mut listings, absent_node_names } = match result {
        Ok(result) => result,
        Err(error) => return write_answer::<()>(stream, Err(error)).await,
    };
    if action != RequestAction::List {
        tracing::info!(?action, request_count = listings.len(), "the operator changed saved requests");
    }
    listings.iter_mut().for_each(|listing| listing.metadata.labels.clear());
    write_answer(stream, Ok(listings)).await?;
    write_message(stream, &absent_node_names).await
}

pub(super) async fn answer_usage(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    requests: Option<RequestService>,
) -> Result<()> {
    let filter: UsageFilter = read_message(stream).await?;
    let answer: AnswerPart<Usage> = async { requests.ok_or(RequestError::Unavailable)?.list_usage(filter).await }.await;
    write_answer(stream, answer).await
}
