//! Plain text tables for the terminal.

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
