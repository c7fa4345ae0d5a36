//! Limits that keep one client from harming the others.

use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::*;

#[tokio::test]
async fn new_connection_replaces_an_idle_one_and_never_an_open_stream() {
    let setup = Setup { configure: |options| options.connection_limit = 4, ..Setup::new(&["a", "b"]) };
    let mut server = TestServer::start(setup).await;
    server.lock_script().stall_index = Some(1);
    let stream = server.open_stream(COMPLETIONS, json!({})).await;
    let mut idle_connections = Vec::new();
    for first_bytes in ["", "GET /hea", "GET /health HTTP/1.1\r\nHost: localhost\r\n\r\n"].repeat(3) {
        let mut connection = TcpStream::connect(server.address).await.unwrap();
        connection.write_all(first_bytes.as_bytes()).await.unwrap();
        idle_connections.push(connection);
    }
    fetch_json(server.get("/health"), 200).await;
    for connection in &mut idle_connections[..3] {
        connection.read_to_end(&mut Vec::new()).await.unwrap();
    }
    server.end_epoch().await;
    server.lock_script().stall_index = None;
    server.start_epoch().await;
    assert_eq!(join_token_texts(&stream.read_to_end().await, "/text"), "ab");
}
