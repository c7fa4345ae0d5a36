//! Seeded property tests of packing, packed sums and frames, without sockets.

mod common;

use caldera_collective::LinkError;
use caldera_collective::frame::{Frame, FrameId, FrameReader, FrameWriter, HEADER_BYTE_COUNT};
use caldera_collective::packed_sum::{PackedSum, PackedSumHeader};
use caldera_collective::packing::{BLOCK_VALUE_COUNT, BlockGrid, PackedReader, Packer, SLACK_BYTE_COUNT};
use caldera_system::NodeSet;
use common::{EPOCH, compute_sum, create_rng, generate_values};
use rand::RngExt;

const KEY: [u8; 32] = [3; 32];

/// The format, one bit at a time. Returns the widths and the blocks.
fn pack_by_definition(values: &[i64]) -> (Vec<u8>, Vec<u8>) {
    let (mut widths, mut bits) = (Vec::new(), Vec::new());
    for block in values.chunks(BLOCK_VALUE_COUNT) {
        let is_wide_enough = |&width: &u8| {
            let limit = 1_i128 << width;
            block.iter().all(|&value| (-limit..limit).contains(&(2 * i128::from(value))))
        };
        let width = (0..=16).chain([32, 64]).find(is_wide_enough).unwrap();
        for index in 0..BLOCK_VALUE_COUNT {
            bits.extend((0..width).map(|bit| (block.get(index).unwrap_or(&0) >> bit & 1) as u8));
        }
        widths.push(width);
    }
    (widths, bits.chunks(8).map(|bits| bits.iter().rfold(0, |byte, bit| byte << 1 | bit)).collect())
}

#[test]
fn every_kernel_set_writes_the_defined_bytes() {
    for seed in 0..300 {
        let values = generate_values(seed, 0, create_rng(seed).random_range(0..1_500));
        let (expected_widths, expected_blocks) = pack_by_definition(&values);
        for packer in Packer::list_available() {
            let mut widths = vec![0xff; expected_widths.len()];
            let mut blocks = vec![0xff; expected_blocks.len() + SLACK_BYTE_COUNT];
            let byte_count = packer.pack_values(&values, &mut widths, &mut blocks);
            assert!(
                widths == expected_widths && blocks[..byte_count] == expected_blocks,
                "{} {seed}",
                packer.get_name()
            );
        }
    }
}

#[test]
fn every_kernel_set_packs_a_grid_of_32_bit_sums_panel_by_panel() {
    for seed in 0..300 {
        let [row_count, panel_count] = [seed as usize % 7, seed as usize % 5];
        let row_stride = panel_count | 1;
        let values = generate_values(seed, 0, row_count * row_stride * BLOCK_VALUE_COUNT);
        let values: Vec<_> = values.into_iter().map(|value| value as i32).collect();
        let blocks = values.as_chunks().0;
        let indexes = (0..panel_count).flat_map(|panel| (0..row_count).map(move |row| row * row_stride + panel));
        let expected = pack_by_definition(&Vec::from_iter(indexes.flat_map(|index| blocks[index]).map(i64::from)));
        for packer in Packer::list_available() {
            let (mut widths, mut bytes) =
                (vec![0xff; expected.0.len()], vec![0xff; expected.1.len() + SLACK_BYTE_COUNT]);
            let grid = BlockGrid { blocks, row_stride, row_count, panel_count };
            let byte_count = packer.pack_narrow_grid(grid, &mut widths, &mut bytes);
            bytes.truncate(byte_count);
            assert!((widths, bytes) == expected, "{} {seed}", packer.get_name());
        }
    }
}

#[test]
fn every_kernel_set_sums_like_wrapping_addition_from_any_block() {
    for seed in 0..300 {
        let mut rng = create_rng(seed);
        let (rank_count, value_count) = (rng.random_range(1..=32), rng.random_range(0..1_500));
        let first_block = rng.random_range(0..=value_count / BLOCK_VALUE_COUNT);
        let mut packed: Vec<_> =
            (0..rank_count).map(|rank| pack_by_definition(&generate_values(seed, rank, value_count))).collect();
        packed.iter_mut().for_each(|(_, blocks)| blocks.extend([0xa5; SLACK_BYTE_COUNT]));
        let expected = compute_sum(seed, rank_count, value_count).split_off(first_block * BLOCK_VALUE_COUNT);
        for (packer, is_added) in
            Packer::list_available().into_iter().flat_map(|packer| [(packer, false), (packer, true)])
        {
            let sources = packed[usize::from(is_added)..].iter();
            let mut readers: Vec<_> =
                sources.map(|(widths, blocks)| PackedReader::new(widths, blocks, first_block)).collect();
            let mut values = generate_values(seed, 0, value_count).split_off(first_block * BLOCK_VALUE_COUNT);
            packer.sum_values(&mut values, is_added, &mut readers);
            assert!(values == expected, "{} {seed}", packer.get_name());
        }
    }
}

#[test]
fn a_damaged_packed_sum_is_rejected_or_readable_within_bounds() {
    let header = PackedSumHeader { value_count: 320, blocks: 0..10, coverage: NodeSet::from_bits(0b101) };
    let (packer, mut rejected_count) = (Packer::detect(), 0);
    for seed in 0..2_000 {
        let mut bytes = vec![0; header.get_max_byte_count() + SLACK_BYTE_COUNT];
        let values = generate_values(seed, 0, 320);
        let byte_count = header.write_sum(&mut bytes, |widths, blocks| packer.pack_values(&values, widths, blocks));
        bytes.truncate(byte_count + SLACK_BYTE_COUNT);
        assert_eq!(header.validate_sum(&bytes), Ok(byte_count));
        let mut rng = create_rng(seed);
        assert!(header.validate_sum(&bytes[..rng.random_range(0..byte_count)]).is_err());
        let index = rng.random_range(0..24);
        bytes[index] ^= 1 << rng.random_range(0..8);
        if header.validate_sum(&bytes[..byte_count]).is_ok() {
            assert!(index >= 16, "a changed header was accepted");
            packer.sum_values(
                &mut [0; 320],
                false,
                &mut [PackedSum { padded_bytes: &bytes, block_count: 10 }.create_reader(0)],
            );
        } else {
            rejected_count += 1;
        }
    }
    assert!((1_000..2_000).contains(&rejected_count));
}

type Frames = Vec<(FrameId, Vec<u8>)>;

/// Returns random frames and the bytes of each.
fn generate_frames(seed: u64, key: Option<&[u8; 32]>) -> (Frames, Vec<Vec<u8>>) {
    let (mut rng, mut writer) = (create_rng(seed), FrameWriter::new(key, EPOCH));
    let generate_frame = |_| {
        let id = FrameId {
            step_id: rng.random(),
            channel: rng.random(),
            sequence: rng.random_range(0..1 << 56),
            operation: rng.random(),
            round: rng.random(),
        };
        let max_byte_count = 1 << rng.random_range(0..18);
        let mut payload = vec![0; rng.random_range(0..max_byte_count)];
        rng.fill(&mut payload[..]);
        let byte_count = writer.push_frame(id, payload.len(), |buffer| {
            buffer[..payload.len()].copy_from_slice(&payload);
            payload.len()
        });
        let bytes = writer.get_queued_bytes().to_vec();
        writer.consume_bytes(byte_count);
        ((id, payload), bytes)
    };
    (0..6).map(generate_frame).unzip()
}

/// Parses `stream` in reads of random sizes. Returns the frames before the first error.
fn parse_frames(seed: u64, mut reader: FrameReader, mut stream: &[u8]) -> (Frames, Result<(), LinkError>) {
    let (mut rng, mut frames, mut frame) = (create_rng(seed), Vec::new(), Frame::default());
    let mut parse_stream = || loop {
        if reader.peek_due_ns()?.is_some() {
            reader.open_frame(&mut frame)?;
            frames.push((frame.get_id(), frame.get_payload().to_vec()));
        } else if stream.is_empty() {
            return Ok(());
        } else {
            let buffer = reader.get_read_buffer()?;
            let byte_count = buffer.len().min(stream.len()).min(1 << rng.random_range(0..18));
            buffer[..byte_count].copy_from_slice(stream.split_off(..byte_count).unwrap());
            reader.commit_bytes(byte_count);
        }
    };
    let result = parse_stream();
    (frames, result)
}

#[test]
fn frames_survive_any_fragmentation_and_a_truncated_frame_is_never_returned() {
    for seed in 0..200 {
        let key = (seed % 2 == 0).then_some(&KEY);
        let (frames, bytes) = generate_frames(seed, key);
        let stream = bytes.concat();
        assert!(parse_frames(seed, FrameReader::new(key, EPOCH), &stream) == (frames.clone(), Ok(())));
        let end = stream.len() - create_rng(seed).random_range(1..=bytes[5].len());
        assert!(parse_frames(seed, FrameReader::new(key, EPOCH), &stream[..end]) == (frames[..5].to_vec(), Ok(())));
        for ((_, payload), bytes) in frames.iter().zip(&bytes).filter(|((_, payload), _)| payload.len() >= 16) {
            assert_eq!(bytes[HEADER_BYTE_COUNT..].starts_with(&payload[..16]), key.is_none());
        }
    }
}

#[test]
fn a_changed_dropped_repeated_or_reordered_frame_ends_the_stream() {
    for seed in 0..400 {
        let (frames, mut bytes) = generate_frames(seed, Some(&KEY));
        let mut rng = create_rng(seed);
        let index = rng.random_range(1..5);
        match seed % 5 {
            0 => drop(bytes.remove(index)),
            1 => bytes[index] = bytes[index - 1].clone(),
            2 => bytes.swap(index, index + 1),
            damage => {
                let offset = rng.random_range(if damage == 3 { 0..24 } else { HEADER_BYTE_COUNT..bytes[index].len() });
                bytes[index][offset] ^= 1 << rng.random_range(0..8);
            }
        }
        assert!(
            parse_frames(seed, FrameReader::new(Some(&KEY), EPOCH), &bytes.concat()).0 == frames[..index],
            "{seed}"
        );
    }
}

#[test]
fn another_epoch_key_or_encryption_setting_is_rejected() {
    let stream = generate_frames(0, Some(&KEY)).1.concat();
    let get_error = |key, epoch| parse_frames(0, FrameReader::new(key, epoch), &stream).1.unwrap_err();
    assert_eq!(get_error(Some(&KEY), 8), LinkError::InvalidHeader { field: "epoch", actual: EPOCH, expected: 8 });
    assert_eq!(get_error(Some(&[4; 32]), EPOCH), LinkError::Authentication);
    assert!(matches!(get_error(None, EPOCH), LinkError::InvalidHeader { field: "protocol version", .. }));
}

/// Without a key, a flip in the written bytes is like one in a link's buffer before encryption.
#[test]
fn digest_detects_a_flip_in_any_bit_of_the_frame_id() {
    let mut writer = FrameWriter::new(None, EPOCH);
    writer.set_digest_deadline(Some(u64::MAX));
    writer.push_frame(FrameId { step_id: 1, channel: 2, sequence: 3, operation: 4, round: 5 }, 0, |_| 0);
    assert_eq!(parse_frames(0, FrameReader::new(None, EPOCH), writer.get_queued_bytes()).0.len(), 1);
    for bit_index in (4 * 8..7 * 8).chain(16 * 8..32 * 8) {
        let mut bytes = writer.get_queued_bytes().to_vec();
        bytes[bit_index / 8] ^= 1 << (bit_index % 8);
        let result = parse_frames(0, FrameReader::new(None, EPOCH), &bytes).1;
        assert_eq!(result, Err(LinkError::Authentication), "bit {bit_index}");
    }
}
