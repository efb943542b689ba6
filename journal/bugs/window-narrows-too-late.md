# A distant client's burst of forks cost it 12 s and its connection

**Seen** as a failure of `a_window_that_narrows_for_want_of_memory_breaks_no_stream`, in 5 of 100 runs on a busy machine. No answer was wrong, and the forks were resumed.

**Cause.** The client's window had grown to 4 MiB, and it then opened 24 forks. If the server saw the first few alone, it narrowed the window to 2 MiB, which was right for those. HTTP/2 allows no further change until that one is
acknowledged, so for a round trip all 24 could send 2 MiB. Their unread bytes filled the client's share, and its own requests then waited behind them until the server hung up.

**Wrong guess:** that the library forgets to grant credit after a window has narrowed. It does not. A trace of each change of the window showed the order above in every failing run.

**Fix.** A window that must narrow goes to the least at once, and widens again a round trip later. The window's unit test has that rule.

**Left.** One run in 150 still fails on a busy machine. It was not traced, but forks that open within a round trip of a *widening* would meet the same wait. [That was so, and is fixed.](unread-requests-block-their-reading.md)
