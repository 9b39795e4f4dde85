# The source took writes after the cutover

B204, found by a model tester of subscriptions; one form was a known issue.

**How it showed.** A client that was logging in, one that set `READ WRITE`, and the source's own subscription all went on writing.

**Cause.** The freeze was only a default, which sessions read at their start.

**Fix.** Each table also gets a statement trigger that refuses writes while that default is set. Making it waits for every earlier writer. Apply workers fire no statement trigger, so an enabled subscription is refused, as is a prepared transaction.

**Cost.** The pause has one more transaction on the source for each table. The subscription's role must own the tables. Only a superuser can add the event trigger, so under another role a `READ WRITE` client can still change definitions.

**Test.** `SubscriptionCutoverTest`.
