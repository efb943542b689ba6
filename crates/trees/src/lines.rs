//! Pointing at a line of a TOML file, for mistakes that only show after it has been parsed.

use toml::de::{DeTable, DeValue};

/// `message`, after the line of `key` if `text` has it. `key` is dotted, with numbers for lists.
pub fn at_line_of(text: &str, key: &str, message: &str) -> String {
    let line = || {
        let document = DeValue::Table(DeTable::parse(text).ok()?.into_inner());
        let (mut value, mut start) = (&document, 0);
        for name in key.split('.') {
            let found =
                name.parse::<usize>().map_or_else(|_| value.get(name), |at| value.get(at))?;
            (value, start) = (found.get_ref(), found.span().start);
        }
        Some(text[..start].matches('\n').count() + 1)
    };
    line().map_or_else(|| message.into(), |line| format!("line {line}: {message}"))
}

#[test]
fn names_the_line_of_a_nested_key_or_of_a_table_in_a_list() {
    let text =
        "id = 1\r\n\r\n[limits]\r\nforks = 0\r\n[[trees]]\r\na = 1\r\n[[trees]]\r\na = 2\r\n";
    assert_eq!(at_line_of(text, "limits.forks", "no"), "line 4: no");
    assert_eq!(at_line_of(text, "trees.1", "no"), "line 7: no");
    assert_eq!(at_line_of(text, "limits.calls", "no"), "no");
}
