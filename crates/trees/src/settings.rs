//! Parsing TOML settings, and pointing at the line of a mistake that only shows afterwards.

use crate::{Code, Error, Result};
use serde::de::value::{MapAccessDeserializer, SeqAccessDeserializer};
use serde::de::{self, Deserialize, DeserializeOwned, Deserializer, IgnoredAny, Visitor};
use std::{fmt, marker::PhantomData};
use toml::de::{DeTable, DeValue};

/// A setting that parses, but makes no sense.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("`{key}` {why}")]
pub struct BadSetting {
    /// Dotted, with numbers for places in lists.
    pub key: String,
    /// Continues a sentence that starts with the key.
    pub why: String,
}

impl BadSetting {
    /// Refuses the setting `key` unless the rule `holds`.
    pub fn unless(holds: bool, key: &str, why: impl ToString) -> Result<(), Self> {
        if holds { Ok(()) } else { Err(Self { key: key.into(), why: why.to_string() }) }
    }

    fn line_in(&self, text: &str) -> Option<usize> {
        let document = DeValue::Table(DeTable::parse(text).ok()?.into_inner());
        let (mut value, mut start) = (&document, 0);
        for name in self.key.split('.') {
            let found =
                name.parse::<usize>().map_or_else(|_| value.get(name), |at| value.get(at))?;
            (value, start) = (found.get_ref(), found.span().start);
        }
        Some(text[..start].matches('\n').count() + 1)
    }
}

impl From<BadSetting> for Error {
    fn from(bad: BadSetting) -> Self {
        Code::InvalidArgument.because(bad.to_string())
    }
}

/// Parses TOML and validates it. Either kind of mistake is reported with its line and key.
pub fn parse_settings<T: DeserializeOwned>(
    text: &str,
    validate: impl FnOnce(&T) -> Result<(), BadSetting>,
) -> Result<T> {
    let settings =
        toml::from_str(text).map_err(|error| Code::InvalidArgument.because(error.to_string()))?;
    validate(&settings).map_err(|bad| match bad.line_in(text) {
        Some(line) => Code::InvalidArgument.because(format!("line {line}: {bad}")),
        None => bad.into(),
    })?;
    Ok(settings)
}

/// Reads a struct or an array of fixed length, and refuses a list that has more than that takes.
/// The `toml` crate would drop the rest. For `#[serde(deserialize_with)]`.
pub fn without_surplus<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    struct Whole<T>(PhantomData<T>);

    impl<'de, T: Deserialize<'de>> Visitor<'de> for Whole<T> {
        type Value = T;

        fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
            f.write_str("a table or a list")
        }

        fn visit_map<M: de::MapAccess<'de>>(self, map: M) -> Result<T, M::Error> {
            T::deserialize(MapAccessDeserializer::new(map))
        }

        fn visit_seq<S: de::SeqAccess<'de>>(self, mut list: S) -> Result<T, S::Error> {
            let value = T::deserialize(SeqAccessDeserializer::new(&mut list))?;
            match list.next_element::<IgnoredAny>()? {
                Some(_) => Err(de::Error::custom("this list has too many entries")),
                None => Ok(value),
            }
        }
    }

    if deserializer.is_human_readable() {
        deserializer.deserialize_any(Whole(PhantomData))
    } else {
        T::deserialize(deserializer)
    }
}

#[test]
fn names_the_line_of_a_nested_key_or_of_a_table_in_a_list() {
    let text = "\u{feff}id = 1\r\n\r\n[limits]\r\nforks = 0\r\n[[trees]]\r\n[[trees]]\r\na = 2\r\n";
    let refusal = |key| {
        let refuse = |_: &toml::Table| BadSetting::unless(false, key, "is wrong");
        parse_settings(text, refuse).unwrap_err().message
    };
    assert_eq!(refusal("limits.forks"), "line 4: `limits.forks` is wrong");
    assert_eq!(refusal("trees.1"), "line 6: `trees.1` is wrong");
    assert_eq!(refusal("limits.calls"), "`limits.calls` is wrong");
}
