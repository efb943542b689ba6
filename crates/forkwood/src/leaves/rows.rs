//! The rows of a CSV file, one a line, each with its line's number.
//!
//! CSV lets a quoted cell run over lines, so one stray quote can swallow the rows after it, and
//! every later leaf would get a wrong index. Here each line is parsed alone, and that is an error.

use anyhow::{Context, Result, ensure};
use csv_core::{ReadRecordResult, Reader};
use std::io::BufRead;

/// Calls `each` with the cells, trimmed, of every line that is not blank.
pub fn for_each_row(file: impl BufRead, mut each: impl FnMut(&[&str]) -> Result<()>) -> Result<()> {
    let (mut parser, mut number) = (LineParser::default(), 0u64);
    for text in file.split(b'\n') {
        let text = text?;
        // Some spreadsheets end lines with a carriage return alone.
        for line in text.strip_suffix(b"\r").unwrap_or(&text).split(|byte| *byte == b'\r') {
            number += 1;
            let line = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line);
            if !line.trim_ascii().is_empty() {
                let row = parser.cells(line).and_then(|cells| each(&cells));
                row.with_context(|| format!("line {number}"))?;
            }
        }
    }
    Ok(())
}

struct LineParser {
    reader: Reader,
    line: Vec<u8>,
    unquoted: Vec<u8>,
    ends: Vec<usize>,
}

impl Default for LineParser {
    fn default() -> Self {
        let (line, unquoted, ends) = Default::default();
        Self { reader: Reader::new(), line, unquoted, ends }
    }
}

impl LineParser {
    fn cells(&mut self, line: &[u8]) -> Result<Vec<&str>> {
        self.line.clear();
        self.line.extend_from_slice(line);
        self.line.push(b'\n');
        self.unquoted.resize(self.line.len(), 0);
        self.ends.resize(self.line.len(), 0);
        let (result, _, _, count) =
            self.reader.read_record(&self.line, &mut self.unquoted, &mut self.ends);
        ensure!(result == ReadRecordResult::Record, "a quote is not closed; a row takes one line");
        ensure!(!has_text_after_a_quote(line), "a cell goes on after its closing quote");
        let mut start = 0;
        let cell = |&end: &usize| {
            let bytes = &self.unquoted[std::mem::replace(&mut start, end)..end];
            Ok(str::from_utf8(bytes).context("it is not UTF-8")?.trim())
        };
        self.ends[..count].iter().map(cell).collect()
    }
}

/// The parser would join that to the cell. The line's quotes must all be closed.
fn has_text_after_a_quote(line: &[u8]) -> bool {
    let mut outside = line.split(|byte| *byte == b'"').step_by(2).skip(1);
    outside.any(|text| text.trim_ascii_start().first().is_some_and(|byte| *byte != b','))
}

#[test]
fn only_a_comma_may_follow_a_closing_quote() {
    let cells = |line: &str| LineParser::default().cells(line.as_bytes()).map(|it| it.join("|"));
    assert_eq!(cells(r#""0x1" ,"a""b",3,"4" "#).unwrap(), r#"0x1|a"b|3|4"#);
    for line in [r#""0x1"2"#, r#"1,"0x1" 2,3"#, r#"""value"#] {
        assert!(cells(line).is_err(), "{line}");
    }
}
