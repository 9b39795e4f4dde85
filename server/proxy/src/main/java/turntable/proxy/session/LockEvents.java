package turntable.proxy.session;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import turntable.catalog.api.Entry;
import turntable.engineapi.EngineProtocol;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.spi.Activity;

/** Names the engines' lock waits as pg_stat_activity does. */
final class LockEvents {
  static final String RELATION = "relation";

  private LockEvents() {}

  static Stream<Activity> addTo(List<Activity> sessions, Services services) {
    Entries entries = services.mirror().current();
    Map<Integer, String> events = new HashMap<>();
    for (EngineProtocol.LockWait wait : services.dispatcher().lockWaits()) {
      events.put(wait.session(), name(wait, entries));
    }
    return sessions.stream()
        .map(each -> each.awaiting(events.getOrDefault(each.processId(), each.awaitedLock())));
  }

  private static String name(EngineProtocol.LockWait wait, Entries entries) {
    Item item = entries.byId(wait.tableId());
    if (wait.whole()
        || (item != null
            && (item.kind() == Entry.Kind.VIEW || item.kind() == Entry.Kind.SEQUENCE))) {
      return RELATION;
    }
    if (item == null || item.kind() != Entry.Kind.TABLE) {
      return "object";
    }
    return entries.keepsLocks(item) ? "advisory" : "transactionid";
  }
}
