//! Commands that calls put into the log. An identity has only a few under way, so that a flood of
//! its calls holds up nobody else's.

use super::effects::{attempt_to_set, check_rewound};
use crate::{
    gauges::lag::MaxLag,
    settings::credentials::Revoked,
    state::{
        limiting,
        node::{Caller, Node},
    },
};
use forkwood_control::{Entry, Setting};
use forkwood_replica::{AdminCommand, Losses, Replica};
use forkwood_store::{Command, Verdict};
use forkwood_trees::{AttemptId, Code, Result};
use std::{collections::BTreeMap, time::Duration};
use tokio::{sync::oneshot, time::timeout};

/// As long as a command that waits for no turn is given.
const TIMEOUT: Duration = Duration::from_secs(10);

impl Node {
    /// The handle for whatever `caller` puts in the log. Without TLS nobody has a name to revoke.
    pub fn replica_for(&self, caller: &Caller) -> Replica {
        match self.gate {
            Some(_) => self.replica.on_behalf_of(caller.identity.credential()),
            None => self.replica.clone(),
        }
    }

    pub async fn revoke(&self, name: String, caller: &Caller) -> Result<()> {
        if self.gate.is_none() {
            return Err(Code::InvalidArgument.because("without TLS no caller has an identity"));
        }
        let name = Revoked::try_from(name).map_err(|slip| Code::InvalidArgument.because(slip))?;
        self.replica_for(caller).revoke(name).await
    }

    /// Changes all the settings, or refuses by a key and changes none.
    pub async fn set(
        &self,
        values: &BTreeMap<String, String>,
        attempt: AttemptId,
        losses: Losses,
        caller: &Caller,
    ) -> Result<()> {
        let settings = values.iter().map(|(key, value)| Setting::parse(key, value));
        let settings = settings.collect::<Result<Vec<_>, _>>()?;
        let replica = self.replica_for(caller);
        if let Err(why) = limiting::check_fit_all(&replica.overview().await?, &settings) {
            // An earlier copy of the command may have passed, while that server was silent.
            let verdict = replica.submit(Command::Fence { attempt }).await.map(drop);
            return verdict.map_err(|it| if it.code == Code::NotCommitted { why } else { it });
        }
        replica
            .admin_accepting(attempt, AdminCommand::ChangeMap(Entry::Set(settings)), losses)
            .await
    }

    /// Submits a command, unless this server lags. Once submitted, a command cannot be taken back,
    /// so a caller is sent on before that or never.
    pub async fn submit(&self, mut command: Command, caller: &Caller, max_lag: MaxLag) -> Verdict {
        if max_lag.0.is_some() {
            self.current(max_lag).await?;
        }
        if let Command::Administer { attempt, setting } = &mut command {
            *attempt = attempt_to_set(*attempt, *setting);
        }
        let rewind = match command {
            Command::Rewind { from, to, .. } | Command::RewindIf { from, to, .. } => {
                Some((from, to))
            }
            _ => None,
        };
        let tip = self.submit_in_turn(command, caller, ()).await?;
        if let Some((from, to)) = rewind {
            check_rewound(self, from, to, &tip).await?;
        }
        Ok(tip)
    }

    /// The turn and `room` are kept until the verdict. To cancel the call does not take its entry
    /// out of the log.
    pub async fn submit_in_turn(
        &self,
        command: Command,
        caller: &Caller,
        room: impl Send + 'static,
    ) -> Verdict {
        let (account, replica) = (caller.account.clone(), self.replica_for(caller));
        let must_wait = account.turns.available_permits() == 0;
        let submitted = async {
            let turn = account.turns.clone().acquire_owned().await;
            let (reply, verdict) = oneshot::channel();
            self.spawn(async move {
                let _kept = (account, turn, room);
                let _the_caller_may_be_gone = reply.send(replica.submit(command).await);
            });
            verdict.await.map_err(|_| Code::OutcomeUnknown.because("the server has stopped"))?
        };
        if !must_wait {
            return submitted.await;
        }
        let late = |_| Code::OutcomeUnknown.because("this identity's earlier commands came first");
        timeout(TIMEOUT, submitted).await.map_err(late)?
    }
}
