//! Submits or joins all choices of a call. Each choice is a saved request of its own.

use std::sync::Arc;

use axum::http::StatusCode;
use caldera_requests::{Idempotency, NewRequest, Owner, RequestError, RequestId, RequestStream};
use futures_util::future::try_join_all;

use crate::error::ApiError;
use crate::routes::ServerState;

/// Returns the idempotency key of a later choice. Saved choices have these keys, so the derivation must not change.
pub fn derive_choice_key(owner: Owner, first_id: RequestId, choice_index: usize) -> Idempotency {
    // No header value has a line feed. Choice 0 has already shown that the body is the same.
    Idempotency::new(owner, format!("\n{first_id} {choice_index}").as_bytes(), &[])
}

/// Returns one stream for each of `choices`, which are saved together, or for those of an earlier attempt of the call.
pub async fn submit_choices(
    state: &Arc<ServerState>,
    mut choices: Vec<(RequestId, NewRequest)>,
) -> Result<Vec<RequestStream>, ApiError> {
    let (state, choice_count, (first_id, first_request)) = (Arc::clone(state), choices.len(), choices.remove(0));
    let (owner, later_ids) = (first_request.owner, Vec::from_iter(choices.iter().map(|&(id, _)| id)));
    let submission = async move {
        let (backend, admission) = (&state.get_services()?.backend, state.get_admission());
        let first_stream = backend.submit_call(first_id, first_request, choices, admission).await;
        let first_stream = first_stream.map_err(|error| describe_refusal(error.into(), choice_count))?;
        if !first_stream.is_new {
            return join_later_choices(&state, owner, first_stream, choice_count).await;
        }
        let later_streams = try_join_all(later_ids.iter().map(|&id| backend.open_stream(owner, id, None, admission)));
        let later_streams = later_streams.await.map_err(|error| {
            ApiError::from(error).with_position(first_id, -1).with_choice_ids(&[&[first_id], &later_ids[..]].concat())
        })?;
        let later_streams = later_streams.into_iter().map(|stream| RequestStream { is_new: true, ..stream });
        Ok([first_stream].into_iter().chain(later_streams).collect())
    };
    if choice_count == 1 {
        return submission.await;
    }
    // Only closing a stream interrupts a choice, so all streams are opened even if the client disconnects first.
    tokio::spawn(submission).await.map_err(|_| ApiError::internal("the task that submits the choices failed"))?
}

fn describe_refusal(mut error: ApiError, choice_count: usize) -> ApiError {
    if choice_count > 1 && error.status == StatusCode::TOO_MANY_REQUESTS {
        error.message = format!(
            "the {choice_count} choices of this call do not all fit in the queue, or within the limits of the API key"
        );
    }
    error
}

/// Returns `first_stream` and the streams of the other saved choices of its call. It creates none.
pub async fn join_later_choices(
    state: &ServerState,
    owner: Owner,
    first_stream: RequestStream,
    choice_count: usize,
) -> Result<Vec<RequestStream>, ApiError> {
    let (backend, admission, first_id) = (&state.get_services()?.backend, state.get_admission(), first_stream.info.id);
    let join_choice = |index| async move {
        backend.join_request(owner, derive_choice_key(owner, first_id, index), admission).await.map_err(|error| {
            if error != RequestError::NotFound {
                return error.into();
            }
            let message = format!(
                "choice {index} of the call with this Idempotency-Key has expired, was deleted or was never saved; \
                 use a new key to generate all choices again"
            );
            let error = ApiError::new(StatusCode::CONFLICT, "choice_not_found", message);
            error.with_parameter("Idempotency-Key").with_position(first_id, -1)
        })
    };
    let later_streams = try_join_all((1..choice_count).map(join_choice)).await?;
    Ok([first_stream].into_iter().chain(later_streams).collect())
}
