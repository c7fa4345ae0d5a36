//! Detects that a client has closed its connection while hyper does not read from it.
//!
//! hyper stops reading during a call once it has buffered a byte beyond the request, such as a CRLF after the body. It
//! still flushes whenever its task runs, so each flush reads ahead.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// A close behind more unread bytes is detected only by a write.
const MAX_READ_AHEAD_BYTE_COUNT: usize = 16 << 10;

pub struct DisconnectDetector<S> {
    stream: S,
    unread_bytes: Vec<u8>,
    /// The last `poll_read` was pending, so the reader will see the close by itself.
    is_reader_waiting: bool,
}

impl<S: AsyncRead + Unpin> DisconnectDetector<S> {
    pub fn new(stream: S) -> Self {
        Self { stream, unread_bytes: Vec::new(), is_reader_waiting: true }
    }

    /// Returns an error at the end of the input. Otherwise `context` is woken by further input.
    fn read_ahead(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        while !self.is_reader_waiting && self.unread_bytes.len() < MAX_READ_AHEAD_BYTE_COUNT {
            let mut bytes = [MaybeUninit::uninit(); 1024];
            let mut buffer = ReadBuf::uninit(&mut bytes);
            match Pin::new(&mut self.stream).poll_read(context, &mut buffer)? {
                Poll::Pending => break,
                Poll::Ready(()) if buffer.filled().is_empty() => return Err(io::ErrorKind::ConnectionAborted.into()),
                Poll::Ready(()) => self.unread_bytes.extend(buffer.filled()),
            }
        }
        Ok(())
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for DisconnectDetector<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if !self.unread_bytes.is_empty() {
            let byte_count = self.unread_bytes.len().min(buffer.remaining());
            buffer.put_slice(&self.unread_bytes[..byte_count]);
            self.unread_bytes = self.unread_bytes.split_off(byte_count);
            return Poll::Ready(Ok(()));
        }
        let result = Pin::new(&mut self.stream).poll_read(context, buffer);
        self.is_reader_waiting = result.is_pending();
        result
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for DisconnectDetector<S> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.stream).poll_flush(context))?;
        Poll::Ready(self.read_ahead(context))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
