//! What the client does about each kind of failure. `tests/failure-rules.txt` has it as a table.

use forkwood_proto::wire;
use forkwood_trees::Code;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum FailureKind {
    Refused(Code),
    /// The server is behind, and the call allowed it to say so.
    SentOn,
    Distrusted,
    Down,
    NotSent,
    Cut,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Retry {
    Never,
    /// On each other server, once.
    Elsewhere,
    /// On the others, and on all again until the call's time is up.
    Later,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Penalty {
    No,
    Brief,
    Long,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Rule {
    pub retry: Retry,
    pub penalise: Penalty,
    /// Whether a change may have taken effect all the same.
    pub may_have_happened: bool,
    /// Whether it settles a change that is in doubt.
    pub is_verdict: bool,
    /// Whether a fork that meets it may still be there.
    pub resumes: bool,
}

impl FailureKind {
    pub fn rule(self) -> Rule {
        use {Code::*, FailureKind::*};
        let (retry, penalise) = match self {
            Refused(Overloaded | Unavailable | OutcomeUnknown) | Down | NotSent | Cut => {
                (Retry::Later, Penalty::Long)
            }
            // To ask such a server again costs one round trip, and after an election it is well.
            SentOn => (Retry::Later, Penalty::Brief),
            Refused(Corrupt | Storage) | Distrusted => (Retry::Elsewhere, Penalty::Long),
            Refused(_) => (Retry::Never, Penalty::No),
        };
        Rule {
            retry,
            penalise,
            may_have_happened: matches!(self, Refused(OutcomeUnknown) | Cut),
            is_verdict: matches!(self, Refused(code) if wire::is_verdict(code)),
            resumes: matches!(self, Refused(Overloaded) | NotSent | Cut),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rules_are_those_of_the_shared_table() {
        let table = include_str!("../tests/failure-rules.txt");
        let rows: Vec<_> = table.lines().filter(|line| !line.starts_with('#')).collect();
        assert_eq!(rows.len(), 21);
        for row in rows {
            let cells: Vec<_> = row.split_whitespace().collect();
            let kind = match cells[0] {
                "sent_on" => FailureKind::SentOn,
                "distrusted" => FailureKind::Distrusted,
                "down" => FailureKind::Down,
                "not_sent" => FailureKind::NotSent,
                "cut" => FailureKind::Cut,
                code => FailureKind::Refused(serde_json::from_value(code.into()).unwrap()),
            };
            let Rule { retry, penalise, may_have_happened, is_verdict, resumes } = kind.rule();
            let flags = [may_have_happened, is_verdict, resumes];
            let flags = flags.map(|flag| if flag { "yes" } else { "no" }).join(" ");
            let ours = format!("{retry:?} {penalise:?} {flags}").to_lowercase();
            assert_eq!(ours, cells[1..].join(" "), "{}", cells[0]);
        }
    }
}
