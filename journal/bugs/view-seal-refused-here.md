# A view's commit succeeded behind a seal that the view itself had refused

Found by an independent model tester of the clients. A seal under an open checkpoint was refused without a trace, so a commit that was called before that refusal was awaited won. A plain fork refuses both.
[view-call-order](view-call-order.md) has the fix: the view's own refusals take their place in its queue. The test is "a commit fails behind a seal whose refusal its caller has not heard"
in `crates/client/tests/call-rules.txt`.
