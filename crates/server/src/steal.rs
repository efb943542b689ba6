//! Whether this server's machine is much slower than its peers', because its host takes its cores.
//!
//! A server's own latencies would not tell, since they rise with the clients that it is given, and
//! fall again when those leave. Stolen time shows on a server that has none.

/// The weight of each second in the averages, which so cover about two slots.
const SMOOTHING: f64 = 0.1;
/// Added to the ticks that a second has run, so that a nearly idle machine's ratio means little.
const IDLE_TICKS: f64 = 20.0;
/// What is left of a peak after a second. It halves in five minutes, so a server that its clients
/// have left does not win them back as soon as it is at rest.
const PEAK_DECAY: f64 = 0.9977;
/// To become slow, and to stay so: the least stolen percentage, and its least ratio to the median.
const SLOW_FROM: (u32, f64) = (25, 1.5);
const SLOW_UNTIL: (u32, f64) = (15, 1.2);

/// The machine's time since it started, over all its cores.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Ticks {
    run: u64,
    stolen: u64,
}

#[derive(Default)]
pub(crate) struct Steal {
    last: Option<Ticks>,
    /// Moving averages of the ticks in a second.
    run: f64,
    stolen: f64,
    peak_percent: f64,
    is_slow: bool,
}

impl Ticks {
    /// `None` on a system other than Linux.
    pub fn now() -> Option<Self> {
        Self::parse(&std::fs::read_to_string("/proc/stat").ok()?)
    }

    fn parse(stat: &str) -> Option<Self> {
        let columns = stat.lines().next()?.split_whitespace().skip(1).take(8);
        let ticks: Vec<u64> = columns.map(|column| column.parse().ok()).collect::<Option<_>>()?;
        let [user, nice, system, _idle, _iowait, irq, softirq, stolen] = ticks[..] else {
            return None;
        };
        Some(Self { run: user + nice + system + irq + softirq, stolen })
    }
}

impl Steal {
    /// Call it once a second, with every server's [`Steal::percent`].
    pub fn note(&mut self, now: Ticks, mut percents: Vec<u32>) {
        let Some(last) = self.last.replace(now) else { return };
        self.run += SMOOTHING * (now.run.saturating_sub(last.run) as f64 - self.run);
        self.stolen += SMOOTHING * (now.stolen.saturating_sub(last.stolen) as f64 - self.stolen);
        let percent = 100.0 * self.stolen / (self.run + IDLE_TICKS);
        self.peak_percent = percent.max(self.peak_percent * PEAK_DECAY);

        percents.sort_unstable();
        let Some(&median) = percents.get(percents.len().saturating_sub(1) / 2) else { return };
        let (least, ratio) = if self.is_slow { SLOW_UNTIL } else { SLOW_FROM };
        self.is_slow = self.percent() >= least && self.peak_percent >= ratio * f64::from(median);
    }

    /// The recent peak of the time that was stolen, for every 100 that the machine ran.
    pub fn percent(&self) -> u32 {
        self.peak_percent as u32
    }

    pub fn is_slow(&self) -> bool {
        self.is_slow
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs for some seconds with these ticks in each, beside peers that have `others` percent.
    fn run(steal: &mut Steal, seconds: u32, (run, stolen): (u64, u64), others: u32) -> bool {
        for _ in 0..seconds {
            let last = steal.last.unwrap_or(Ticks { run: 0, stolen: 0 });
            let now = Ticks { run: last.run + run, stolen: last.stolen + stolen };
            steal.note(now, vec![others, steal.percent(), others]);
        }
        steal.is_slow()
    }

    #[test]
    fn a_machine_is_slow_only_if_it_loses_much_and_more_than_its_peers() {
        assert!(run(&mut Steal::default(), 10, (100, 70), 10));
        assert!(!run(&mut Steal::default(), 60, (100, 70), 50), "all are slow");
        assert!(!run(&mut Steal::default(), 60, (400, 80), 2), "it loses little");
        assert!(!run(&mut Steal::default(), 60, (5, 5), 2), "it hardly runs");
    }

    #[test]
    fn one_stall_is_forgiven_and_a_slow_spell_is_remembered_for_minutes() {
        let steal = &mut Steal::default();
        run(steal, 60, (100, 5), 5);
        assert!(!run(steal, 1, (100, 150), 5));
        assert!(run(steal, 20, (400, 300), 5));
        assert!(run(steal, 300, (100, 5), 5));
        assert!(!run(steal, 600, (100, 5), 5));
    }

    #[test]
    fn idle_and_guest_time_are_not_counted_as_run() {
        let stat = "cpu  1 2 4 1000 500 8 16 7 90 0\ncpu0 1 1 1 1 1 1 1 1 1 1\n";
        assert_eq!(Ticks::parse(stat), Some(Ticks { run: 31, stolen: 7 }));
        assert_eq!(Ticks::parse("cpu 1 2 3"), None);
    }
}
