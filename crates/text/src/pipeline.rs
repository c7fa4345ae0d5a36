//! Runs the stages of a `tokenizers::Tokenizer` with scratch memory that lives for one call.
//!
//! The library's own `encode` keeps its scratch memory in a pool, with a word cache and the last normalized text. Words
//! of a deleted prompt would stay there until the process exits, and the library has no call that clears it.

use std::borrow::Cow;

use tokenizers::piece_normalizers::{PrependScheme, WhitespaceMatch};
use tokenizers::pipeline::{
    PieceNormalizer, PreTokenize, PreTokenizerScratch, Segment, SpecialSegmentIterator, Token, Tokenize, normalize_all,
};
use tokenizers::{Result, Tokenizer};

/// Encodes `input` without the post-processor. `rewrite_piece` receives each normalized text between added tokens.
pub(crate) fn encode_text(
    tokenizer: &Tokenizer,
    input: &str,
    rewrite_piece: impl Fn(&str) -> Cow<str>,
) -> Result<Vec<u32>> {
    let (model, added_vocabulary) = (tokenizer.get_model(), tokenizer.get_added_vocabulary());
    let (mut model_scratch, mut split_scratch) = (model.init_scratch(), PreTokenizerScratch::default());
    let (mut tokens, mut spans) = (Vec::new(), Vec::new());
    for segment in SpecialSegmentIterator::new(input, added_vocabulary, false, false) {
        let (normalized, chunk_offset) = match segment {
            Segment::Text { text, input_offset } => (normalize_all(tokenizer.get_normalizers(), text)?, input_offset),
            Segment::SpecialToken(id) => {
                tokens.push(Token::from(id));
                continue;
            }
        };
        for segment in SpecialSegmentIterator::new(&normalized, added_vocabulary, true, false) {
            match segment {
                Segment::SpecialToken(id) => tokens.push(Token::from(id)),
                Segment::Text { text, input_offset } => {
                    let is_first = chunk_offset + input_offset == 0;
                    let piece = normalize_piece(tokenizer.get_piece_normalizer(), rewrite_piece(text), is_first)?;
                    // A span has 32-bit offsets.
                    u32::try_from(piece.len())?;
                    spans.clear();
                    tokenizer.get_pre_tokenizer().pre_tokenize(&piece, &mut split_scratch, &mut spans)?;
                    for span in &spans {
                        model.tokenize(&piece[span.range()], &mut model_scratch, &mut tokens)?;
                    }
                }
            }
        }
    }
    Ok(tokens.into_iter().map(u32::from).collect())
}

/// Applies the one stage whose implementation the library does not export. `piece` is not empty.
fn normalize_piece<'a>(stage: Option<&PieceNormalizer>, piece: Cow<'a, str>, is_first: bool) -> Result<Cow<'a, str>> {
    Ok(match stage {
        None => piece,
        Some(PieceNormalizer::PrefixSpace(_)) if piece.starts_with(' ') => piece,
        Some(PieceNormalizer::PrefixSpace(_)) => format!(" {piece}").into(),
        Some(PieceNormalizer::Metaspace(metaspace)) => {
            let delimiter = metaspace.delimiter().to_string();
            let mut text = match metaspace.whitespace_match() {
                WhitespaceMatch::OnlySpace => piece.replace(' ', &delimiter),
                _ => piece.split_whitespace().collect::<Vec<_>>().join(&delimiter),
            };
            let scheme = metaspace.prepend();
            let needs_prefix = scheme == PrependScheme::Always || (scheme == PrependScheme::First && is_first);
            if needs_prefix && !text.is_empty() && !text.starts_with(&delimiter) {
                text.insert_str(0, &delimiter);
            }
            text.into()
        }
        Some(_) => return Err("the piece normalizer is not supported".into()),
    })
}
