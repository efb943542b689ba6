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
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(columns).add_rows(rows);
    for column in table.column_iter_mut() {
        column.set_padding((0, 2));
    }
    line(table.trim_fmt())
}
