//! Thin system wrappers.
