//! Downloads the header of a weight file without its weights.

use std::io::{self, Read};

use caldera_checkpoint::gguf::parse_header;

use crate::client::{HubClient, RemoteFile};
use crate::{HubError, Result};

/// The first request asks for this many bytes, and each later one doubles the total.
const FIRST_BYTE_COUNT: usize = 32 << 10;
/// The limit that the safetensors format sets for its header.
const MAX_SAFETENSORS_BYTE_COUNT: u64 = 100_000_000;

/// Reads a remote file from its start, in range requests.
struct RemoteReader<'a> {
    client: &'a HubClient<'a>,
    commit: &'a str,
    file: &'a RemoteFile,
    bytes: Vec<u8>,
    position: usize,
    error: Option<HubError>,
}

impl Read for RemoteReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let start = self.bytes.len() as u64;
        if self.position == self.bytes.len() && start < self.file.size {
            let end = self.file.size.min(start + self.bytes.len().max(FIRST_BYTE_COUNT) as u64);
            match self.client.read_range(self.commit, self.file, start..end) {
                Ok(bytes) => self.bytes.extend(bytes),
                Err(error) => return Err(io::Error::other(self.error.insert(error).to_string())),
            }
        }
        let byte_count = (&self.bytes[self.position..]).read(buffer)?;
        self.position += byte_count;
        Ok(byte_count)
    }
}

/// Fails if a GGUF header is invalid, or has an unsupported tensor type.
pub(crate) fn download_header(client: &HubClient, commit: &str, file: &RemoteFile) -> Result<Vec<u8>> {
    let mut reader = RemoteReader { client, commit, file, bytes: Vec::new(), position: 0, error: None };
    let outcome = match file.path.ends_with(".gguf") {
        true => parse_header(&mut reader, file.size).map(|_| ()).map_err(|error| error.to_string()),
        false => skip_safetensors_header(&mut reader).map_err(|error| error.to_string()),
    };
    reader.bytes.truncate(reader.position);
    let convert_error =
        |message| reader.error.unwrap_or_else(|| HubError::Refused(format!("{}: {message}", file.path)));
    outcome.map(|()| reader.bytes).map_err(convert_error)
}

fn skip_safetensors_header(reader: &mut impl Read) -> io::Result<()> {
    let mut length_bytes = [0; 8];
    reader.read_exact(&mut length_bytes)?;
    match u64::from_le_bytes(length_bytes) {
        byte_count @ ..=MAX_SAFETENSORS_BYTE_COUNT => {
            io::copy(&mut reader.take(byte_count), &mut io::sink()).map(|_| ())
        }
        byte_count => {
            Err(io::Error::other(format!("a header of {byte_count} bytes exceeds {MAX_SAFETENSORS_BYTE_COUNT}")))
        }
    }
}
