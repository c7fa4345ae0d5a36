//! Plain text tables for the terminal.

use serde_json::Value;

/// Returns the lines of a table with left-aligned columns.
pub fn format_table<const N: usize>(header: [&str; N], rows: impl Iterator<Item = [String; N]>) -> String {
    format_rows(&std::iter::once(header.map(str::to_owned)).chain(rows).map(Vec::from).collect::<Vec<_>>())
}

/// Like `format_table`, for rows of equal length whose first is the header.
pub fn format_rows(rows: &[Vec<String>]) -> String {
    let get_width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
    let widths: Vec<_> = (0..rows[0].len()).map(get_width).collect();
    let format_row = |row: &Vec<String>| {
        let line: String = row.iter().zip(&widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        format!("{}\n", line.trim_end())
    };
    rows.iter().map(format_row).collect()
}

/// `columns` has the (title, JSON member) of each value in a row. `null` and an empty array are shown as `-`.
pub fn format_values<const N: usize>(columns: &[(&str, &str); N], rows: impl Iterator<Item = [Value; N]>) -> String {
    format_table(columns.map(|(title, _)| title), rows.map(|row| row.each_ref().map(format_cell)))
}

/// Like `format_values`, with one JSON object for each row.
pub fn format_json_lines<const N: usize>(
    columns: &[(&str, &str); N],
    rows: impl Iterator<Item = [Value; N]>,
) -> String {
    rows.map(|row| format!("{}\n", Value::from_iter(columns.iter().map(|&(_, name)| name).zip(row)))).collect()
}

fn format_cell(value: &Value) -> String {
    match value {
        Value::String(text) => text.clone(),
        Value::Number(number) => number.to_string(),
        Value::Array(values) if !values.is_empty() => Vec::from_iter(values.iter().map(format_cell)).join(","),
        _ => "-".into(),
    }
}
