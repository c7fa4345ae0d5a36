//! Tells a node without a store which requests are erased. A connection has one list of IDs, and one answer.

use anyhow::{Context, Result};
use caldera_requests::{RequestId, RequestService};
use tokio::io::{AsyncRead, AsyncWrite};

use super::StoreClient;
use crate::network::handlers::RequestPurpose;
use crate::network::wire::{Purpose, read_message, write_message};

/// Keeps a message far below the limit of a frame.
const MAX_ID_COUNT: usize = 1 << 16;

pub(in crate::network) async fn answer_erasure_query(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    requests: Option<RequestService>,
) -> Result<()> {
    let ids = read_message(&mut stream).await?;
    let erased_ids = requests.context("the store is not open")?.list_erased_ids(ids).await?;
    write_message(&mut stream, &erased_ids).await
}

impl StoreClient {
    /// Calls `RequestService::list_erased_ids` on any store node.
    pub async fn list_erased_ids(&self, ids: &[RequestId]) -> Result<Vec<RequestId>> {
        let mut erased_ids = Vec::new();
        for chunk in ids.chunks(MAX_ID_COUNT) {
            let mut stream = self.connect_to_any_store(Purpose::Requests(RequestPurpose::ListErased)).await?;
            write_message(&mut stream, &chunk).await?;
            erased_ids.extend(read_message::<Vec<RequestId>>(&mut stream).await?);
        }
        Ok(erased_ids)
    }
}
