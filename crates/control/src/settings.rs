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
    /// Each key with its value, as a [`Setting`] parses from them.
    pub fn pairs(self) -> [(&'static str, u64); 3] {
        let Self { copies, width, dead_after_ms } = self;
        [("copies", copies.into()), ("width", width.into()), ("dead_after_ms", dead_after_ms)]
    }

    /// Changes one of them.
    pub fn set(&mut self, setting: Setting) {
        match setting {
            Setting::Copies(copies) => self.copies = copies,
            Setting::Width(width) => self.width = width,
            Setting::DeadAfterMs(ms) => self.dead_after_ms = ms,
        }
    }
}

/// A new value for one of the [`Settings`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Setting {
    /// [`Settings::copies`].
    Copies(u8),
    /// [`Settings::width`].
    Width(u16),
    /// [`Settings::dead_after_ms`].
    DeadAfterMs(u64),
}

impl Setting {
    /// Refuses an unknown key, or a value out of its range.
    pub fn parse(key: &str, value: &str) -> Result<Self, BadSetting> {
        const WEEK_MS: u64 = 7 * 24 * 3_600_000;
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
    assert_eq!(Setting::parse(" width ", " 13"), Ok(Setting::Width(13)));
    let refusal = |key, value| Setting::parse(key, value).unwrap_err().to_string();
    for value in ["", "0", "300", "2.5"] {
        assert_eq!(refusal("copies", value), "`copies` must be a whole number from 1 to 64");
    }
    assert!(refusal("copy", "3").starts_with("`copy` is not a setting"));
}
