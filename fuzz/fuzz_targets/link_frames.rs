//! Parses the input as the byte stream of a link. Each payload that is a valid packed sum is summed by every kernel set.
#![no_main]

use caldera_collective::LinkError;
use caldera_collective::frame::{Frame, FrameReader};
use caldera_collective::packed_sum::{PackedSum, PackedSumHeader};
use caldera_collective::packing::{BLOCK_VALUE_COUNT, Packer};

fn check_packed_sum(frame: &Frame) {
    let block_count = (frame.get_id().step_id % 8) as usize;
    let header = PackedSumHeader { value_count: 0, blocks: 0..block_count, coverage: Default::default() };
    if header.validate_sum(frame.get_payload()).is_err() {
        return;
    }
    let unpack = |packer: &Packer| {
        let mut values = vec![0; block_count * BLOCK_VALUE_COUNT];
        packer.sum_values(
            &mut values,
            false,
            &mut [PackedSum { padded_bytes: frame.get_padded_payload(), block_count }.create_reader(0)],
        );
        values
    };
    let results: Vec<_> = Packer::list_available().iter().map(unpack).collect();
    assert!(results.iter().all(|values| *values == results[0]));
}

fn parse_stream(mut reader: FrameReader, read_size: usize, mut stream: &[u8]) -> Result<(), LinkError> {
    let mut frame = Frame::default();
    while !stream.is_empty() {
        let buffer = reader.get_read_buffer()?;
        let byte_count = buffer.len().min(stream.len()).min(read_size);
        buffer[..byte_count].copy_from_slice(&stream[..byte_count]);
        stream = &stream[byte_count..];
        reader.commit_bytes(byte_count);
        while reader.peek_due_ns()?.is_some() {
            reader.open_frame(&mut frame)?;
            check_packed_sum(&frame);
        }
    }
    Ok(())
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Some((&mode, stream)) = input.split_first() {
        let key = (mode & 1 == 1).then_some(&[0; 32]);
        let _ = parse_stream(FrameReader::new(key, 0), 1 + 4 * usize::from(mode >> 1), stream);
    }
});
