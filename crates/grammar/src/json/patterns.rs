//! Parses the regular expressions of a schema.
//!
//! JSON Schema specifies ECMA-262, but pydantic sends patterns in the syntax of Rust's `regex`. A pattern has Rust's
//! meaning only if JavaScript rejects it. One that needs Rust's meaning and that JavaScript accepts is refused.

use regex_syntax::ast::{self, Ast, ClassBracketed, ClassSet, ClassSetBinaryOp, ClassSetBinaryOpKind, ClassSetItem};
use regex_syntax::hir::Hir;
use regex_syntax::hir::translate::Translator;

use crate::schema::SchemaResult;

const AMBIGUOUS_PATTERN: &str = "has an ambiguous `pattern`, whose meaning differs between ECMA-262 and Rust's `regex` \
    (start it with `(?u)` for Rust's meaning, or escape a literal `[`, `]`, `&`, `-` or `~`)";
/// (escape, class). The spelling `\x30` distinguishes these classes from a pattern's own nested ones.
const ASCII_CLASSES: [(&str, &str); 4] =
    [(r"\d", r"[\x30-9]"), (r"\D", r"[^\x30-9]"), (r"\w", r"[\x30-9A-Za-z_]"), (r"\W", r"[^\x30-9A-Za-z_]")];
const LINE_TERMINATORS: &str = r"\n\r\u2028\u2029";
const WHITESPACE: &str = r"\t\v\f\ufeff\p{Zs}";

enum Dialect {
    Ecma262,
    Rust,
    Ambiguous,
}

/// Returns `None` if `pattern` is invalid in both dialects, or has look-around or backreferences.
pub fn parse_pattern(pattern: &str) -> Option<SchemaResult<Hir>> {
    let rust_pattern = expand_ascii_classes(pattern);
    let tokens = split_tokens(pattern);
    let ecma_expression = translate_pattern(&tokens)
        .and_then(|translation| regex_syntax::parse(&expand_ascii_classes(&translation)).ok());
    let (expression, has_rust_meaning) = match (ecma_expression, detect_dialect(&rust_pattern)) {
        (Some(expression), Dialect::Ecma262) => (expression, has_rust_token(&tokens)),
        (Some(_), Dialect::Ambiguous) => return Some(Err(AMBIGUOUS_PATTERN.into())),
        (None, _) | (_, Dialect::Rust) => (regex_syntax::parse(&rust_pattern).ok()?, true),
    };
    let is_ambiguous = has_rust_meaning && regress::Regex::new(pattern).is_ok();
    Some(if is_ambiguous { Err(AMBIGUOUS_PATTERN.into()) } else { Ok(expression) })
}

/// Returns whether `translate_pattern` leaves an escape or a count to Rust's parser that ECMA-262 lacks.
fn has_rust_token(tokens: &[&str]) -> bool {
    tokens.iter().enumerate().any(|(index, token)| match (token.as_bytes(), &tokens[index + 1..]) {
        ([b'\\', b'p' | b'P', b'{', ..], _) => false,
        ([b'\\', b'A' | b'z' | b'a' | b'U' | b'p' | b'P', ..] | [b'\\', b'x', b'{', ..], _) => true,
        (b"{", rest) if starts_with_counts(rest) => {
            rest.iter().take_while(|&&token| token != "}").any(|token| token.trim().is_empty())
        }
        _ => false,
    })
}

fn expand_ascii_classes(pattern: &str) -> String {
    let expand_token =
        |token| ASCII_CLASSES.iter().find(|&&(escape, _)| escape == token).map_or(token, |&(_, class)| class);
    split_tokens(pattern).into_iter().map(expand_token).collect()
}

/// Returns the escape sequences and the other characters of `pattern`.
fn split_tokens(mut pattern: &str) -> Vec<&str> {
    let mut tokens = Vec::new();
    while !pattern.is_empty() {
        let character_count = match pattern.as_bytes() {
            [b'\\', b'p' | b'P' | b'u' | b'U' | b'x', b'{', ..] => {
                pattern.chars().take_while(|&character| character != '}').count() + 1
            }
            [b'\\', b'u', ..] if pattern.get(..12).and_then(decode_surrogate_pair).is_some() => 12,
            [b'\\', b'U', ..] => 10,
            [b'\\', b'u', ..] => 6,
            [b'\\', b'x', ..] => 4,
            [b'\\', b'c' | b'p' | b'P', ..] | [b'\\', b'0', b'0'..=b'9', ..] => 3,
            [b'\\', ..] => 2,
            _ => 1,
        };
        let (token, rest) = pattern.split_at(pattern.chars().take(character_count).map(char::len_utf8).sum());
        tokens.push(token);
        pattern = rest;
    }
    tokens
}

fn decode_surrogate_pair(escapes: &str) -> Option<char> {
    let (high, low) = escapes.strip_prefix(r"\u")?.split_once(r"\u")?;
    let units = [u16::from_str_radix(high, 16).ok()?, u16::from_str_radix(low, 16).ok()?];
    char::decode_utf16(units).next()?.ok().filter(|character| character.len_utf16() == 2)
}

/// Translates ECMA-262 to Rust's syntax. Tokens that ECMA-262 lacks, such as `\A`, are left to Rust's parser.
fn translate_pattern(mut tokens: &[&str]) -> Option<String> {
    let mut output = String::new();
    while let Some(&token) = tokens.split_off_first() {
        output += &match (token, tokens) {
            ("[", _) => {
                let (members, rest) = tokens.split_at(tokens.iter().position(|&token| token == "]")?);
                tokens = &rest[1..];
                translate_class(members)?
            }
            ("(", ["?", "<", first, ..]) if !["=", "!"].contains(first) => {
                // Rust allows fewer characters in a group's name.
                tokens = &tokens[tokens.iter().position(|&token| token == ">")? + 1..];
                "(".into()
            }
            // The translation does not apply flags.
            ("(", ["?", kind, ..]) if ![":", "P"].contains(kind) => return None,
            ("{", _) if !starts_with_counts(tokens) => r"\{".into(),
            (".", _) => format!("[^{LINE_TERMINATORS}]"),
            _ => translate_escape(token),
        };
    }
    Some(output)
}

/// `tokens` follow a `{`. The counts of other dialects, as in `{,3}` and `{1, 3}`, must not become literal text.
fn starts_with_counts(tokens: &[&str]) -> bool {
    let is_count_token = |token: &&&str| token.trim().bytes().all(|byte| byte.is_ascii_digit() || byte == b',');
    let token_count = tokens.iter().take_while(is_count_token).count();
    token_count > 0 && tokens.get(token_count) == Some(&"}")
}

/// `tokens` are those between the brackets.
fn translate_class(tokens: &[&str]) -> Option<String> {
    let (mut output, mut members) = match tokens {
        // It would match nothing, and occurs only as a part of other dialects' classes, such as Python's `[^][]`.
        [] => return None,
        ["^"] => return Some("(?s:.)".into()),
        ["^", members @ ..] => (String::from("[^"), members),
        members => (String::from("["), members),
    };
    let is_class_escape = |token: &str| matches!(token.as_bytes(), [b'\\', letter, ..] if b"dDpPsSwW".contains(letter));
    let translate_member = |token: &str| match token {
        r"\b" => r"\x08".into(),
        _ if token.starts_with('\\') => translate_escape(token),
        _ => regex_syntax::escape(token),
    };
    while let Some(first) = members.split_off_first() {
        output += &translate_member(first);
        if let ["-", last, rest @ ..] = members {
            output += if is_class_escape(first) || is_class_escape(last) { r"\-" } else { "-" };
            output += &translate_member(last);
            members = rest;
        }
    }
    Some(output + "]")
}

/// Returns `token` itself unless it is an escape that Rust lacks or defines differently.
fn translate_escape(token: &str) -> String {
    match token.as_bytes() {
        br"\s" => format!("[{WHITESPACE}{LINE_TERMINATORS}]"),
        br"\S" => format!("[^{WHITESPACE}{LINE_TERMINATORS}]"),
        br"\0" => r"\x00".into(),
        [b'\\', b'c', letter] if letter.is_ascii_alphabetic() => format!(r"\x{:02x}", letter % 32),
        [b'\\', b'<' | b'>' | 0x80.., ..] => token[1..].into(),
        _ => decode_surrogate_pair(token).map_or_else(|| token.into(), String::from),
    }
}

/// Returns whether, in ECMA-262, each `]` outside a class closes an earlier `\[`, as in `[^[.]+\[\d+]`.
fn has_paired_literal_brackets(pattern: &str) -> bool {
    let (mut tokens, mut open_count) = (split_tokens(pattern).into_iter(), 0_usize);
    while let Some(token) = tokens.next() {
        match token {
            "[" => _ = tokens.find(|&token| token == "]"),
            r"\[" => open_count += 1,
            "]" | r"\]" if open_count == 0 => return false,
            "]" | r"\]" => open_count -= 1,
            _ => {}
        }
    }
    true
}

fn detect_dialect(pattern: &str) -> Dialect {
    let detector = DialectDetector { pattern, has_rust_class: false, has_nested_class: false };
    (ast::parse::Parser::new().parse(pattern))
        .map_or(Dialect::Ecma262, |tree| ast::visit(&tree, detector).unwrap_or(Dialect::Ambiguous))
}

/// Ends a visit with an error at the first class that is plausible in both dialects, with different meanings.
struct DialectDetector<'a> {
    pattern: &'a str,
    /// `pattern` has a POSIX class or `[^]]`.
    has_rust_class: bool,
    has_nested_class: bool,
}

impl DialectDetector<'_> {
    fn get_text(&self, class: &ClassBracketed) -> &str {
        &self.pattern[class.span.start.offset..class.span.end.offset]
    }
}

impl ast::Visitor for DialectDetector<'_> {
    type Output = Dialect;
    type Err = ();

    fn finish(self) -> Result<Dialect, ()> {
        Ok(match (self.has_rust_class, self.has_nested_class) {
            (true, false) => Dialect::Rust,
            (false, false) => Dialect::Ecma262,
            (false, true) if has_paired_literal_brackets(self.pattern) => Dialect::Ecma262,
            (_, true) => Dialect::Ambiguous,
        })
    }

    fn visit_pre(&mut self, tree: &Ast) -> Result<(), ()> {
        if let Ast::ClassBracketed(class) = tree {
            match self.get_text(class) {
                "[^]]" => self.has_rust_class = true,
                text if text.starts_with("[^]") => return Err(()),
                _ => {}
            }
        }
        Ok(())
    }

    fn visit_class_set_item_pre(&mut self, item: &ClassSetItem) -> Result<(), ()> {
        // In ECMA-262, `[\]` inside a class lists both brackets.
        let is_nested_class =
            |text: &str| !text.starts_with(r"[\]") && ASCII_CLASSES.iter().all(|&(_, class)| class != text);
        match item {
            ClassSetItem::Ascii(_) => self.has_rust_class = true,
            ClassSetItem::Bracketed(class) => {
                self.has_rust_class |= self.get_text(class) == "[^]]";
                self.has_nested_class |= is_nested_class(self.get_text(class));
            }
            _ => {}
        }
        Ok(())
    }

    /// `&&`, `--` and `~~` are useful as set operations only if their operands overlap.
    fn visit_class_set_binary_op_pre(&mut self, operation: &ClassSetBinaryOp) -> Result<(), ()> {
        let intersection = ClassSetBinaryOp { kind: ClassSetBinaryOpKind::Intersection, ..operation.clone() };
        let class = ClassBracketed { span: operation.span, negated: false, kind: ClassSet::BinaryOp(intersection) };
        match Translator::new().translate(self.pattern, &Ast::class_bracketed(class)) {
            Ok(overlap) if overlap != Hir::fail() => Err(()),
            _ => Ok(()),
        }
    }
}
