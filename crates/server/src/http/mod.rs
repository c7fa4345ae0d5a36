//! The HTTP transport: connections, TLS, request bodies, routing and the embedded pages.

pub(crate) mod body;
mod disconnect;
pub(crate) mod headers;
pub(crate) mod idle;
pub(crate) mod listener;
pub(crate) mod pages;
pub(crate) mod routes;
pub(crate) mod tls;
