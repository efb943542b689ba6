//! What the operator asks of the cluster.

use crate::limit::{Limit, LimitValues};
use forkwood_trees::BadSetting;
use serde::{Deserialize, Serialize};
use std::{fmt::Display, ops::RangeInclusive, str::FromStr};

/// The settings that the planner works towards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// How many holders keep each extent, from 1 to 64. More copies serve more reads. Default: 3,
    /// or 5 for five founding voters with as many holders or none.
    pub copies: u8,
    /// How many holders share one copy, if there are that many. It takes more when they are full.
    /// Default: the founding holders over the copies, or 1.
    pub width: u16,
    /// How long a holder may be silent or stalled before others are given its extents, from a
    /// second to a week. Silence counts only from 5 s on, and work that is slow but does not fail
    /// from a minute on. Default: 10 minutes.
    pub dead_after_ms: u64,
}

impl Default for Settings {
    fn default() -> Self {
        Self { copies: 3, width: 1, dead_after_ms: 600_000 }
    }
}

impl Settings {
    pub(crate) const MOST_WIDTH: u16 = 4096;

    /// Each key with its value, as a [`Setting`] parses from them.
    pub fn pairs(self) -> [(&'static str, u64); 3] {
        let Self { copies, width, dead_after_ms } = self;
        [("copies", copies.into()), ("width", width.into()), ("dead_after_ms", dead_after_ms)]
    }

    /// Changes one of them. A limit is none of the planner's.
    pub fn set(&mut self, setting: Setting) {
        match setting {
            Setting::Copies(copies) => self.copies = copies,
            Setting::Width(width) => self.width = width,
            Setting::DeadAfterMs(ms) => self.dead_after_ms = ms,
            Setting::Limit(..) => {}
        }
    }
}

/// Which the operator has set, of the settings that a migration would otherwise bring.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chosen {
    pub(crate) copies: bool,
    pub(crate) width: bool,
}

impl Chosen {
    /// Notes an operator's changes.
    pub fn note(&mut self, settings: &[Setting]) {
        self.copies |= settings.iter().any(|it| matches!(it, Setting::Copies(_)));
        self.width |= settings.iter().any(|it| matches!(it, Setting::Width(_)));
    }

    /// Whether neither is set.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// A new value for one of the [`Settings`], or for a limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Setting {
    /// [`Settings::copies`].
    Copies(u8),
    /// [`Settings::width`].
    Width(u16),
    /// [`Settings::dead_after_ms`].
    DeadAfterMs(u64),
    /// `None` leaves it to each server again.
    Limit(Limit, Option<u64>),
}

impl Setting {
    /// Makes those of the changes that are to limits.
    pub fn apply_to_limits(settings: &[Self], limits: &mut LimitValues) {
        for &setting in settings {
            if let Self::Limit(limit, value) = setting {
                limits.remove(&limit);
                limits.extend(value.map(|value| (limit, value)));
            }
        }
    }

    /// Refuses an unknown key, or a value out of its range.
    pub fn parse(key: &str, value: &str) -> Result<Self, BadSetting> {
        const WEEK_MS: u64 = 7 * 24 * 3_600_000;
        match key.trim() {
            key @ "copies" => number(key, value, 1..=64).map(Self::Copies),
            key @ "width" => number(key, value, 1..=Settings::MOST_WIDTH).map(Self::Width),
            key @ "dead_after_ms" => number(key, value, 1000..=WEEK_MS).map(Self::DeadAfterMs),
            key => match key.parse::<Limit>() {
                Ok(limit) if value.trim() == "default" => Ok(Self::Limit(limit, None)),
                Ok(limit) => Ok(Self::Limit(limit, Some(number(key, value, limit.range())?))),
                Err(_) => Err(BadSetting { key: key.into(), why: why_not_a_setting(key).into() }),
            },
        }
    }
}

fn why_not_a_setting(key: &str) -> &'static str {
    match key {
        "memory_bytes" | "page_cache_bytes" | "disk_bytes" | "zone" => {
            "describes one machine, so it is set in that server's config"
        }
        "leader_lease_ms" => "is needed to elect a leader, so it is set in each server's config",
        "history_blocks" => "is set by `forkwood admin history`",
        _ => "is not a setting; `forkwood admin settings` lists them",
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
    for value in ["0", "-1", "1e3", "5s", "9007199254740992"] {
        assert!(refusal("lease_ms", value).starts_with("`lease_ms` must be"), "{value}");
    }
    assert_eq!(Setting::parse("forks", "default"), Ok(Setting::Limit(Limit::Forks, None)));
}
