//! What the operator asks of a spread base.

use forkwood_trees::BadSetting;
use serde::{Deserialize, Serialize};
use std::{fmt::Display, ops::RangeInclusive, str::FromStr};

/// The settings that the planner works towards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// How many holders keep each extent.
    pub copies: u8,
    /// How many holders share one copy, if there are that many. It takes more when they are full.
    pub width: u16,
    /// How long a holder may be silent or stalled before others are given its extents.
    pub dead_after_ms: u64,
}

impl Default for Settings {
    fn default() -> Self {
        Self { copies: 3, width: 1, dead_after_ms: 600_000 }
    }
}

impl Settings {
    /// Changes one of them.
    pub fn set(&mut self, setting: Setting) {
        match setting {
            Setting::Copies(copies) => self.copies = copies,
            Setting::Width(width) => self.width = width,
            Setting::DeadAfterMs(ms) => self.dead_after_ms = ms,
        }
    }
}

/// A new value for one of the [`Settings`]. It parses from `KEY=VALUE`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Setting {
    /// [`Settings::copies`].
    Copies(u8),
    /// [`Settings::width`].
    Width(u16),
    /// [`Settings::dead_after_ms`].
    DeadAfterMs(u64),
}

impl FromStr for Setting {
    type Err = BadSetting;

    fn from_str(text: &str) -> Result<Self, BadSetting> {
        const WEEK_MS: u64 = 7 * 24 * 3_600_000;
        let (key, value) = text.split_once('=').unwrap_or((text, ""));
        match key.trim() {
            key @ "copies" => number(key, value, 1..=64).map(Self::Copies),
            key @ "width" => number(key, value, 1..=4096).map(Self::Width),
            key @ "dead_after_ms" => number(key, value, 1000..=WEEK_MS).map(Self::DeadAfterMs),
            key => Err(BadSetting {
                key: key.into(),
                why: "is not a setting; there are `copies`, `width` and `dead_after_ms`".into(),
            }),
        }
    }
}

fn number<T>(key: &str, value: &str, range: RangeInclusive<T>) -> Result<T, BadSetting>
where
    T: FromStr + PartialOrd + Display,
{
    value.trim().parse().ok().filter(|it| range.contains(it)).ok_or_else(|| BadSetting {
        key: key.into(),
        why: format!("must be a whole number from {} to {}", range.start(), range.end()),
    })
}

#[test]
fn a_bad_setting_is_refused_by_its_key() {
    assert_eq!(" width = 13".parse(), Ok(Setting::Width(13)));
    let refusal = |text: &str| text.parse::<Setting>().unwrap_err().to_string();
    for text in ["copies", "copies=", "copies=0", "copies=300", "copies=2.5"] {
        assert_eq!(refusal(text), "`copies` must be a whole number from 1 to 64");
    }
    assert!(refusal("copy=3").starts_with("`copy` is not a setting"));
}
