# A late copy of a command without an attempt ran again

Found by an independent model tester of the Rust client and the protocol. [no-user-agent-misread](no-user-agent-misread.md) has the cause, the fix and the test.
