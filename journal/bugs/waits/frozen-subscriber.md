# A frozen controller held up its standby's subscription

A subscription applies changes in transactions that have no idle time-out. A controller that froze in one kept its locks, and the standby waited behind them without end. This was found by reading.

A time-out would also end the copy of a table whose source is slow. So each attempt now first ends the earlier sessions of its subscription, which it knows by their `application_name`.
The slot on the source is left to that server's `wal_sender_timeout`, since its holder might be another program.

`SubscriptionsTest` leaves such a session open, and starts a controller. `SubscriptionFrozenControllerTest` freezes a real one in the middle of a transaction, and later thaws it.
