//! Submits or joins all choices of a call. Each choice is a saved request of its own.

use std::sync::Arc;

use axum::http::StatusCode;
use caldera_requests::{Admission, Idempotency, NewRequest, Owner, RequestError, RequestId, RequestStream};
use futures_util::future::try_join_all;

use crate::error::{ApiError, CHOICE_NOT_FOUND_CODE};
use crate::http::routes::ServerState;
use crate::submission::prepare::assign_new_ids;

/// Returns the idempotency key of a later choice. Saved choices have these keys, so the derivation must not change.
pub fn derive_choice_key(owner: Owner, first_id: RequestId, choice_index: usize) -> Idempotency {
    // No header value has a line feed. Choice 0 has already shown that the body is the same.
    Idempotency::new(owner, format!("\n{first_id} {choice_index}").as_bytes(), &[])
}

/// Returns one stream for each of `choices`, which are saved together, or for those of an earlier attempt of the call.
pub async fn submit_choices(
    state: &Arc<ServerState>,
    choices: Vec<(RequestId, NewRequest)>,
) -> Result<Vec<RequestStream>, ApiError> {
    let (state, choice_count, owner) = (Arc::clone(state), choices.len(), choices[0].1.owner);
    let submission = async move {
        let backend = &state.get_services()?.backend;
        let saved_call = backend.submit_with_retries(choices, state.get_admission(), assign_new_ids).await;
        let (first_stream, later_ids) = saved_call.map_err(|error| describe_refusal(error, choice_count))?;
        let first_id = first_stream.info.id;
        if !first_stream.is_new {
            return join_later_choices(&state, owner, first_stream, choice_count).await;
        }
        let later_streams =
            try_join_all(later_ids.iter().map(|&id| backend.open_stream(owner, id, None, Admission::Granted)));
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

/// Returns the streams of the saved call that has `idempotency`, or `None` if there is none.
pub async fn join_choices(
    state: &ServerState,
    owner: Owner,
    idempotency: Idempotency,
    choice_count: usize,
) -> Result<Option<Vec<RequestStream>>, ApiError> {
    match state.get_services()?.backend.join_request(owner, idempotency, state.get_admission()).await {
        Ok(stream) => join_later_choices(state, owner, stream, choice_count).await.map(Some),
        Err(RequestError::NotFound) => Ok(None),
        Err(error) => Err(describe_refusal(error, choice_count)),
    }
}

fn create_missing_choice_error(choice_index: usize) -> ApiError {
    let message = format!(
        "choice {choice_index} of the call with this Idempotency-Key has expired, was deleted or was never saved; \
         use a new key to generate all choices again"
    );
    ApiError::new(StatusCode::CONFLICT, CHOICE_NOT_FOUND_CODE, message).with_parameter("Idempotency-Key")
}

fn describe_refusal(error: RequestError, choice_count: usize) -> ApiError {
    let is_disk_share = error == RequestError::DiskShareExceeded;
    let mut error = if error == RequestError::Deleted { create_missing_choice_error(0) } else { error.into() };
    if choice_count > 1 && !is_disk_share && error.status == StatusCode::TOO_MANY_REQUESTS {
        error.message = format!(
            "the {choice_count} choices of this call do not all fit in the queue, or within the limits of the API key"
        );
    }
    error
}

/// Returns `first_stream` and the streams of the other saved choices of its call. It creates none.
async fn join_later_choices(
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
            create_missing_choice_error(index).with_position(first_id, -1)
        })
    };
    let later_streams = try_join_all((1..choice_count).map(join_choice)).await?;
    Ok([first_stream].into_iter().chain(later_streams).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refusal_of_several_choices_keeps_the_message_of_an_exceeded_disk_share() {
        let [single_message, message] =
            [1, 2].map(|count| describe_refusal(RequestError::DiskShareExceeded, count).message);
        assert_eq!(message, single_message);
    }
}
