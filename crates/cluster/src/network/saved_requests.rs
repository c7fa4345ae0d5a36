//! The operator's access to the saved requests of all owners. No answer has client text, or a label.

use anyhow::{Result, anyhow};
use caldera_requests::{RequestAction, RequestError, RequestFilter, RequestListing, RequestService, apply_action};
use tokio::io::{AsyncRead, AsyncWrite};

use super::wire::{read_message, write_message};

const LISTINGS_PER_MESSAGE: usize = 1024;

/// An empty list follows the last part.
type AnswerPart = Result<Vec<RequestListing>, RequestError>;

pub(super) async fn send_action(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    action: RequestAction,
    filter: &RequestFilter,
) -> Result<Vec<RequestListing>> {
    write_message(stream, &(action, filter)).await?;
    let mut listings = Vec::new();
    loop {
        match read_message::<AnswerPart>(stream).await?.map_err(|error| anyhow!(error))? {
            part if part.is_empty() => return Ok(listings),
            part => listings.extend(part),
        }
    }
}

/// `requests` is `None` until the node has opened its store.
pub(super) async fn answer_action(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    requests: Option<RequestService>,
) -> Result<()> {
    let (action, filter): (RequestAction, RequestFilter) = read_message(stream).await?;
    let result = async { apply_action(&requests.ok_or(RequestError::Unavailable)?, action, filter).await }.await;
    let mut listings = match result {
        Ok(listings) => listings,
        Err(error) => return write_message(stream, &AnswerPart::Err(error)).await,
    };
    if action != RequestAction::List {
        tracing::info!(?action, request_count = listings.len(), "the operator changed saved requests");
    }
    listings.iter_mut().for_each(|listing| listing.metadata.labels.clear());
    for part in listings.chunks(LISTINGS_PER_MESSAGE).chain([&[][..]]) {
        write_message(stream, &AnswerPart::Ok(part.to_vec())).await?;
    }
    Ok(())
}
