//! Cuts a script into batches of parsed lines.

use super::request::{MeantFor, Request, Unreadable};
use forkwood_trees::{Code, Genesis};
use std::io::{self, BufRead, BufReader, Read};

const BATCH_BYTES: usize = 256 << 10;
const BATCH_LINES: usize = 512;
/// Room for a write of a million slots and their values, three times over.
const MAX_LINE_BYTES: u64 = 512 << 20;

pub struct Line {
    /// From 1, blank lines included.
    pub number: u64,
    pub request: Result<Request, Unreadable>,
}

pub struct Input {
    reader: BufReader<Box<dyn Read + Send>>,
    text: Vec<u8>,
    lines_read: u64,
}

impl Input {
    pub fn new(source: Box<dyn Read + Send>) -> Self {
        Self { reader: BufReader::with_capacity(BATCH_BYTES, source), text: vec![], lines_read: 0 }
    }

    /// The next lines and their length in bytes, or no lines at the end of the input. Waits for
    /// the first line only, since the writer may be waiting for its answer.
    pub fn batch(&mut self, genesis: &Genesis) -> io::Result<(Vec<Line>, usize)> {
        let (mut lines, mut bytes) = (Vec::new(), 0);
        while lines.is_empty() || lines.len() < BATCH_LINES && self.reader.buffer().contains(&b'\n')
        {
            self.text.clear();
            let length =
                (&mut self.reader).take(MAX_LINE_BYTES).read_until(b'\n', &mut self.text)?;
            if length == 0 {
                break;
            }
            self.lines_read += 1;
            bytes += length;
            // Files that were joined have a byte-order mark in the middle too.
            let text = self.text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&self.text);
            let request = if length as u64 == MAX_LINE_BYTES && !text.ends_with(b"\n") {
                self.reader.skip_until(b'\n')?;
                let error =
                    Code::InvalidArgument.because(format!("longer than {MAX_LINE_BYTES} bytes"));
                Err(Unreadable { error, meant_for: MeantFor::AnyFork })
            } else if text.trim_ascii().is_empty() {
                continue;
            } else {
                Request::parse(text, genesis)
            };
            lines.push(Line { number: self.lines_read, request });
        }
        Ok((lines, bytes))
    }
}
