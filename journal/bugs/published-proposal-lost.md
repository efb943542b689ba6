# A published proposal was lost with its server

Found by an independent model tester of the Rust client. [spare-copies-go-to-dead-servers](spare-copies-go-to-dead-servers.md) has the cause, the fix and the tests.
