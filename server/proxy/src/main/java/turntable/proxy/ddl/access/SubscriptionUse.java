package turntable.proxy.ddl.access;

import java.util.function.Function;
import turntable.catalog.api.Entry;
import turntable.controlapi.Subscription;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** A subscription knows its database and its owner by name, so those names must stay. */
final class SubscriptionUse {
  private SubscriptionUse() {}

  static void requireNone(
      Item item, Function<Subscription, String> named, SqlState refusal, Entries entries) {
    for (Subscription each :
        Subscription.TYPE.readAll(entries.ofKind(Entry.Kind.RECORD).map(Item::entry))) {
      if (named.apply(each).equals(item.name())) {
        throw new SqlException(
                refusal,
                "%s \"%s\" is being used by a logical replication subscription"
                    .formatted(item.noun(), item.name()))
            .with('H', "Drop the subscription first.");
      }
    }
  }
}
