//! Terminals for JSON strings. Each character may be written as itself or with any of its escapes, except in
//! `add_restricted_constant`.

use regex_syntax::hir::{Class, ClassUnicode, ClassUnicodeRange, Hir, HirKind, Look};

use super::patterns::parse_pattern;
use crate::schema::SchemaResult;
use crate::terminals::{CountRange, Terminal, Terminals, format_code_unit_range};

const INVALID_PATTERN: &str = "has a `pattern` that is invalid, or has look-around or backreferences";

/// (character, the expression for what follows the backslash).
const SHORT_ESCAPES: [(char, &str); 8] =
    [('"', "\""), ('\\', r"\\"), ('/', r"\x2f"), ('\x08', "b"), ('\x0c', "f"), ('\n', "n"), ('\r', "r"), ('\t', "t")];
/// The code points that need no escape.
const UNESCAPED_RANGES: [(u32, u32); 3] = [(0x20, 0x21), (0x23, 0x5b), (0x5d, 0x10_ffff)];

/// What adjoins a part of a pattern on one side.
#[derive(Clone, Copy, PartialEq)]
enum Boundary {
    OtherPart,
    /// Any text, since a pattern may match anywhere in the string.
    AnyText,
    /// The quotation mark.
    Anchored,
}

pub fn add_constant_string(terminals: &mut Terminals, text: &str) -> Terminal {
    let characters = add_characters(terminals, text);
    add_quotes(terminals, &characters)
}

/// Returns `text` without escapes for the ASCII characters of words and identifiers. No encoder writes those escapes, so a
/// model selects one only because its preferred token is masked.
pub fn add_restricted_constant(terminals: &mut Terminals, text: &str) -> Terminal {
    let parts = add_restricted_parts(terminals, text);
    add_quotes(terminals, &parts)
}

/// Returns the union of `add_restricted_constant` for `texts`, which must not be empty. A definition for each text would
/// double the memory that compiling a large `enum` takes.
pub fn add_restricted_constants(terminals: &mut Terminals, texts: &[&str]) -> Terminal {
    let add_parts = |&text: &&str| match text {
        "" => vec![terminals.add_sequence([])],
        _ => add_restricted_parts(terminals, text),
    };
    let sequences = texts.iter().map(add_parts).collect();
    let union = terminals.add_sequence_union(sequences);
    add_quotes(terminals, &[union])
}

fn add_restricted_parts(terminals: &mut Terminals, text: &str) -> Vec<Terminal> {
    let may_be_escaped = |character: char| !character.is_ascii_alphanumeric() && !" _-.".contains(character);
    let mut parts = Vec::new();
    // A terminal for each character would make a large `enum` exceed the limits of a compilation.
    for piece in text.split_inclusive(may_be_escaped) {
        let literal = piece.trim_end_matches(may_be_escaped);
        parts.extend((!literal.is_empty()).then(|| terminals.add_literal(literal)));
        parts.extend(add_characters(terminals, &piece[literal.len()..]));
    }
    parts
}

pub fn add_string_of_length(terminals: &mut Terminals, lengths: CountRange) -> Terminal {
    let text = add_any_text(terminals, lengths);
    add_quotes(terminals, &[text])
}

/// `pattern` has the syntax and the meaning of JSON Schema's keyword.
pub fn add_matching_string(terminals: &mut Terminals, pattern: &str) -> SchemaResult<Terminal> {
    let pattern = parse_pattern(pattern).ok_or(INVALID_PATTERN)??;
    let text = add_pattern(terminals, &pattern, Boundary::AnyText, Boundary::AnyText)?;
    Ok(add_quotes(terminals, &[text]))
}

fn add_quotes(terminals: &mut Terminals, parts: &[Terminal]) -> Terminal {
    let quote = [terminals.add_regex("\"")];
    let nothing = terminals.add_sequence([]);
    terminals.unquoted_forms.insert(quote[0], nothing);
    terminals.add_sequence([&quote, parts, &quote].concat())
}

fn add_any_text(terminals: &mut Terminals, lengths: CountRange) -> Terminal {
    let character = add_class(terminals, &ClassUnicode::new([ClassUnicodeRange::new('\0', char::MAX)]));
    terminals.add_repetition(character, lengths)
}

fn add_characters(terminals: &mut Terminals, text: &str) -> Vec<Terminal> {
    let classes = text.chars().map(|character| ClassUnicode::new([ClassUnicodeRange::new(character, character)]));
    classes.map(|class| add_class(terminals, &class)).collect()
}

fn add_pattern(terminals: &mut Terminals, pattern: &Hir, start: Boundary, end: Boundary) -> SchemaResult<Terminal> {
    use Boundary::{Anchored, AnyText, OtherPart};
    let has_anchor = !pattern.properties().look_set().is_empty();
    let text = match pattern.kind() {
        HirKind::Look(Look::Start) if start != OtherPart => {
            return add_pattern(terminals, &Hir::empty(), Anchored, end);
        }
        HirKind::Look(Look::End) if end != OtherPart => return add_pattern(terminals, &Hir::empty(), start, Anchored),
        HirKind::Look(_) => return Err(INVALID_PATTERN.into()),
        HirKind::Capture(capture) => return add_pattern(terminals, &capture.sub, start, end),
        HirKind::Alternation(parts) if has_anchor => return add_alternatives(terminals, parts, start, end),
        HirKind::Concat(parts) if has_anchor => return add_concatenation(terminals, parts, start, end),
        HirKind::Alternation(parts) => add_alternatives(terminals, parts, OtherPart, OtherPart)?,
        HirKind::Concat(parts) => add_concatenation(terminals, parts, OtherPart, OtherPart)?,
        HirKind::Empty => terminals.add_sequence([]),
        HirKind::Literal(literal) => {
            let characters = add_characters(terminals, str::from_utf8(&literal.0).map_err(|_| INVALID_PATTERN)?);
            terminals.add_sequence(characters)
        }
        HirKind::Class(Class::Unicode(class)) => add_class(terminals, class),
        HirKind::Class(Class::Bytes(class)) => add_class(terminals, &class.to_unicode_class().ok_or(INVALID_PATTERN)?),
        HirKind::Repetition(repetition) => {
            let part = add_pattern(terminals, &repetition.sub, OtherPart, OtherPart)?;
            terminals.add_repetition(part, CountRange { min: repetition.min, max: repetition.max })
        }
    };
    let [before, after] =
        [start, end].map(|boundary| (boundary == AnyText).then(|| add_any_text(terminals, CountRange::default())));
    Ok(terminals.add_sequence(Vec::from_iter(before.into_iter().chain([text]).chain(after))))
}

fn add_alternatives(
    terminals: &mut Terminals,
    parts: &[Hir],
    start: Boundary,
    end: Boundary,
) -> SchemaResult<Terminal> {
    let parts = parts.iter().map(|part| add_pattern(terminals, part, start, end)).collect::<SchemaResult<Vec<_>>>()?;
    Ok(terminals.add_union(parts))
}

fn add_concatenation(
    terminals: &mut Terminals,
    parts: &[Hir],
    start: Boundary,
    end: Boundary,
) -> SchemaResult<Terminal> {
    use Boundary::{Anchored, OtherPart};
    match parts {
        [] => add_pattern(terminals, &Hir::empty(), start, end),
        [first, rest @ ..] if start != OtherPart && *first.kind() == HirKind::Look(Look::Start) => {
            add_concatenation(terminals, rest, Anchored, end)
        }
        [rest @ .., last] if end != OtherPart && *last.kind() == HirKind::Look(Look::End) => {
            add_concatenation(terminals, rest, start, Anchored)
        }
        _ => {
            let add_part = |(index, part)| {
                let (is_first, is_last) = (index == 0, index == parts.len() - 1);
                add_pattern(
                    terminals,
                    part,
                    if is_first { start } else { OtherPart },
                    if is_last { end } else { OtherPart },
                )
            };
            let parts = parts.iter().enumerate().map(add_part).collect::<SchemaResult<Vec<_>>>()?;
            Ok(terminals.add_sequence(parts))
        }
    }
}

/// Returns the terminal for every spelling of one character of `class`.
fn add_class(terminals: &mut Terminals, class: &ClassUnicode) -> Terminal {
    let ranges = Vec::from_iter(class.iter().map(|range| (range.start(), range.end())));
    if let Some(&terminal) = terminals.character_classes.get(&ranges) {
        return terminal;
    }
    let clip_ranges = |(low, high): (u32, u32)| {
        let ranges = class.iter().map(move |range| (low.max(range.start().into()), high.min(range.end().into())));
        ranges.filter(|(first, last)| first <= last)
    };
    let format_units = |first, last| format!("u{}", format_code_unit_range(first, last));
    let short_escapes =
        SHORT_ESCAPES.iter().filter(|&&(member, _)| clip_ranges((member.into(), member.into())).count() > 0);
    let mut escapes = Vec::from_iter(short_escapes.map(|&(_, escape)| escape.to_owned()));
    let basic_ranges = [(0, 0xd7ff), (0xe000, 0xffff)].into_iter().flat_map(clip_ranges);
    escapes.extend(basic_ranges.map(|(first, last)| format_units(first, last)));
    for (first, last) in clip_ranges((0x1_0000, 0x10_ffff)) {
        // A surrogate pair has 10 bits in each unit. One step takes whole blocks of 1,024 code points, or a part of one.
        let (mut offset, end) = (first - 0x1_0000, last + 1 - 0x1_0000);
        while offset < end {
            let has_whole_block = offset.is_multiple_of(1024) && end - offset >= 1024;
            let last = if has_whole_block { (end & !1023) - 1 } else { (offset | 1023).min(end - 1) };
            let high = format_units(0xd800 + (offset >> 10), 0xd800 + (last >> 10));
            escapes.push(format!(r"{high}\\{}", format_units(0xdc00 + (offset & 1023), 0xdc00 + (last & 1023))));
            offset = last + 1;
        }
    }
    let format_range = |(first, last): (u32, u32)| format!(r"\x{{{first:x}}}-\x{{{last:x}}}");
    let unescaped = String::from_iter(UNESCAPED_RANGES.into_iter().flat_map(clip_ranges).map(format_range));
    let terminal = match (unescaped.is_empty(), escapes.join("|")) {
        (_, escapes) if escapes.is_empty() => return terminals.add_union([]),
        (true, escapes) => terminals.add_regex(format!(r"\\({escapes})")),
        (false, escapes) => terminals.add_regex(format!(r"[{unescaped}]|\\({escapes})")),
    };
    let unquoted =
        terminals.add_regex(format!("[{}]", String::from_iter(clip_ranges((0, 0x10_ffff)).map(format_range))));
    terminals.unquoted_forms.insert(terminal, unquoted);
    terminals.character_classes.insert(ranges, terminal);
    terminal
}
