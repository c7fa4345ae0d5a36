//! Decides in decimal arithmetic whether the start of a JSON number can become a valid value.
//!
//! No regular expression can relate an exponent to a mantissa of any length, and one for `multipleOf` grows with the
//! divisor. The parser therefore reads only a number's first byte and the rules that it satisfies. See `rules`.

mod decimal;
mod prefix;
mod range;
mod rules;

pub use self::decimal::{Decimal, Divisor};
pub use self::prefix::{is_number_byte, is_number_start};
pub use self::range::{NumberRange, Spelling, is_exact_multiple};
pub use self::rules::{GRAMMAR_COMMENT, NumberRules, NumberSet, OpenNumber, TAG_START, format_number_terminal};
