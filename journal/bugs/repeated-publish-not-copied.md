# A publish that followed a cancelled one made no spare copies

Found by an independent model tester of the Rust client. [spare-copies-go-to-dead-servers](spare-copies-go-to-dead-servers.md) has the cause, the fix and the tests.
