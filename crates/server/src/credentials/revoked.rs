//! The identities that a server refuses.

use serde::{Deserialize, Serialize};

/// One entry of `revoked`. What looks like a slip is refused, since it would revoke nobody.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Revoked(String);

impl Revoked {
    /// Names are compared as in X.500, without regard to case, outer spaces, or how Unicode
    /// composes their letters.
    pub fn names(&self, identity: &str) -> bool {
        let [entry, identity] = [&self.0, identity].map(|name| name.replace('\\', ""));
        caseless::compatibility_caseless_match_str(&entry, identity.trim())
    }
}

impl From<Revoked> for String {
    fn from(entry: Revoked) -> Self {
        entry.0
    }
}

impl TryFrom<String> for Revoked {
    type Error = String;

    fn try_from(entry: String) -> Result<Self, String> {
        let is_escaped = |at: usize| entry[..at].ends_with('\\');
        let fault = if entry.is_empty() || entry.trim() != entry {
            "is empty or has a space at one end"
        } else if entry.contains(|c: char| c.is_control() || "\u{200b}\u{feff}".contains(c)) {
            "has an invisible character"
        } else if entry.match_indices([',', ';', '=', '*']).any(|(at, _)| !is_escaped(at)) {
            "must be one whole name, such as \"validator-17\"; \
             if that has one of , ; = * then put a backslash before it"
        } else {
            return Ok(Self(entry));
        };
        Err(format!("the revoked identity {entry:?} {fault}"))
    }
}

#[test]
fn an_entry_is_one_whole_name() {
    let entry = |text: &str| Revoked::try_from(text.to_owned());
    for slip in ["", "v-17 ", "v-17, v-18", "v-17;v-18", "CN=v-17", "v-*", "v-17\u{200b}"] {
        assert!(entry(slip).is_err(), "{slip:?}");
    }
    assert!(entry("V-17").unwrap().names("v-17"));
    assert!(entry("électricité").unwrap().names("ÉLECTRICITÉ"));
    assert!(entry("e\u{301}-strasse").unwrap().names("É-Straße"));
    assert!(!entry("v-1").unwrap().names("v-17"));
    assert!(entry(r"Acme\, Inc.").unwrap().names("Acme, Inc."));
}
