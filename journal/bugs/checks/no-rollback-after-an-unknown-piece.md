# A simulated client stayed in a failed transaction

Of 2,000 new seeds, 941658 failed: one session got `25P02` for everything that it sent. It had sent `BEGIN`, and then the rest of a transaction in one piece, whose outcome became unknown.

The proxy reports the failure of a whole piece at its first statement. As after any error in a block, the `COMMIT` is skipped and the block waits for a `ROLLBACK`. The simulated client sent one after every error but those of class 08.

It now sends one after `08007` too, and still records the outcome as unknown. The manual had not said that a client must, and now does.
