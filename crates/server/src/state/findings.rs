//! What a server has last found out about its own readiness.

use crate::ServerConfig;
use parking_lot::Mutex;

/// What was amiss when last checked, of the things that take a while to find out.
pub(crate) struct Findings {
    pub tip: Mutex<Option<String>>,
    pub history: Mutex<Option<String>>,
}

impl Findings {
    pub fn new(config: &ServerConfig) -> Self {
        let unchecked = || "it has yet to compare its history with the other archives'".into();
        Self { tip: Mutex::default(), history: config.archive.then(unchecked).into() }
    }
}
