//! The names of step shapes on the command line.

use std::str::FromStr;

use caldera_engine::StepShape;

use crate::workload::presets::PATENT_LENGTHS;

/// The mean tokens of turns and replies after a document of the `patents` workloads.
const CONVERSATION_LENGTH: usize = 250;
/// The mean context of `short-16`.
const SHORT_CONTEXT_LENGTH: usize = 200;

#[derive(Clone, Debug, PartialEq)]
pub struct Case {
    pub name: String,
    pub shape: StepShape,
}

fn parse_count(text: &str) -> Option<usize> {
    text.parse::<u32>().ok().filter(|&count| count > 0).map(|count| count as usize)
}

fn parse_shape(name: &str) -> Option<StepShape> {
    if let Some(counts) = name.strip_prefix("prefill-") {
        let (token_count, position) = counts.split_once('@').unwrap_or((counts, "0"));
        let context_length = position.parse::<u32>().ok()? as usize;
        return Some(StepShape::Prefill { context_length, token_count: parse_count(token_count)? });
    }
    let (contexts, row_count) = name.split_once('x').unwrap_or((name, "1"));
    let context_lengths = match contexts.split_once('-') {
        Some(("patents", count)) => {
            let lengths = PATENT_LENGTHS.get(..parse_count(count)?)?;
            lengths.iter().map(|&length| length as usize + CONVERSATION_LENGTH).collect()
        }
        Some(("short", count)) => {
            vec![SHORT_CONTEXT_LENGTH; usize::from(count.parse::<std::num::NonZeroU16>().ok()?.get())]
        }
        _ => contexts.split(',').map(parse_count).collect::<Option<_>>()?,
    };
    Some(StepShape::Decode { context_lengths, row_count: parse_count(row_count)? })
}

impl FromStr for Case {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        let name = name.trim().to_lowercase();
        let shape = parse_shape(&name).ok_or(
            "expected patents-N (N up to 16), short-N or context lengths such as 9000,500, optionally followed by \
             xROWS; or prefill-TOKENS, optionally followed by @POSITION",
        )?;
        Ok(Self { name, shape })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_give_contexts_and_rows() {
        let decode =
            |lengths: &[usize], row_count| Some(StepShape::Decode { context_lengths: lengths.into(), row_count });
        assert_eq!(parse_shape("patents-2x4"), decode(&[62_250, 9750], 4));
        assert_eq!(parse_shape("short-3"), decode(&[200; 3], 1));
        assert_eq!(parse_shape("9000,500x2"), decode(&[9000, 500], 2));
        assert_eq!(parse_shape("prefill-512@300"), Some(StepShape::Prefill { context_length: 300, token_count: 512 }));
        for name in ["", "patents-17", "short-0", "short-2x0", "prefill-0", "prefill-5@", "long-2", "1,,2"] {
            assert_eq!(parse_shape(name), None, "{name}");
        }
    }
}
