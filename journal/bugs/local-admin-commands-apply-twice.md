# A late copy of `skip_catch_up` or `drain` ran again

**Found by** an independent model tester of the core. These two commands act on the server that is asked, and so have no verdict in the log.

## The drain

A copy of a drain that came after the undrain drained the server again. A server remembers the attempts of the drains that its process has had. The test is `server::misread_input::an_operators_command_needs_an_attempt_and_takes_effect_once`.

## The override

**How it showed.** Voter 1 was overridden once, harmlessly. Later it lost its disk and rightly waited, until a copy of that request arrived. It began a second era, and an acknowledged block was lost.

**Cause.** `skip_catch_up` ignored its attempt. It has no verdict in the log, since it is for when there is no leader.

**Fix.** No disk can remember the attempt, as that may be the one that was lost, and remembering would not stop a request that never arrived the first time. So the voter chooses it: a waiting voter's status has a random
`skip_attempt`, new for each run of Raft and after each override, and the request must quote it. The Rust client and `forkwood admin` fetch it by themselves.

**Test.** `replica::overrides::a_late_copy_of_an_override_ends_no_later_wait`.

**Cost.** `ServerStatus` has a new field, and a generated client that sends a random attempt with `skip_catch_up` is refused, and told what to send.
