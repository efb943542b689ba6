//! Standard output for people and for programs. A closed pipe is an error here, not a panic.

use anyhow::Result;
use comfy_table::{Table, presets};
use std::fmt::Display;
use std::io::{BufWriter, Write, stdout};

const JSON_BUFFER_BYTES: usize = 64 << 10;

pub fn line(text: impl Display) -> Result<()> {
    Ok(writeln!(stdout(), "{text}")?)
}

/// A block's changes are many megabytes, so the text is written as it is made.
pub fn json(value: &impl serde::Serialize) -> Result<()> {
    let mut out = BufWriter::with_capacity(JSON_BUFFER_BYTES, stdout().lock());
    serde_json::to_writer(&mut out, value).map_err(std::io::Error::from)?;
    writeln!(out)?;
    Ok(out.flush()?)
}

pub fn table(columns: &[&str], rows: impl IntoIterator<Item = Vec<String>>) -> Result<()> {
    line(tabulate(columns, rows))
}

/// Cells have names that others chose, which must not steer the terminal.
fn tabulate(columns: &[&str], rows: impl IntoIterator<Item = Vec<String>>) -> String {
    let shown = |c: char| if c.is_control() { c.escape_default().to_string() } else { c.into() };
    let escaped = |cell: &String| String::from_iter(cell.chars().map(shown));
    let rows = rows.into_iter().map(|row| Vec::from_iter(row.iter().map(escaped)));
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(columns).add_rows(rows);
    for column in table.column_iter_mut() {
        column.set_padding((0, 2));
    }
    table.trim_fmt()
}

#[test]
fn a_table_shows_control_characters_as_text() {
    let table = tabulate(&["OWNER"], [vec!["é\x1b[2J\nve".into()]]);
    assert_eq!(Vec::from_iter(table.lines()), ["OWNER", r"é\u{1b}[2J\nve"]);
}
