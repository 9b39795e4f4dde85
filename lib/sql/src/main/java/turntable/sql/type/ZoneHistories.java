package turntable.sql.type;

import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The JDK merges zones that have agreed since 1970, so Amsterdam gets the past of Brussels.
 * PostgreSQL keeps them apart. This gives each such zone its own past under an id such as {@code
 * history/Europe/Amsterdam}, which any JVM with this module on its class path knows, Spark's too.
 */
public final class ZoneHistories extends ZoneRulesProvider {
  static final String PREFIX = "history/";

  private final Properties histories = Resources.properties("zone-history.properties");

  @Override
  protected Set<String> provideZoneIds() {
    return histories.stringPropertyNames().stream()
        .map(name -> PREFIX + name)
        .collect(Collectors.toSet());
  }

  @Override
  protected ZoneRules provideRules(String id, boolean forCaching) {
    String name = id.substring(PREFIX.length());
    List<String> history = List.of(histories.getProperty(name).split(" ", -1));
    ZoneOffset first = ZoneOffset.ofTotalSeconds(Integer.parseInt(history.getFirst()));
    List<ZoneOffsetTransition> changes = new ArrayList<>();
    for (String change : history.subList(1, history.size() - 1)) {
      String[] parts = change.split(":", -1);
      ZoneOffset before = changes.isEmpty() ? first : changes.getLast().getOffsetAfter();
      changes.add(
          ZoneOffsetTransition.of(
              LocalDateTime.ofEpochSecond(Long.parseLong(parts[0]), 0, before),
              before,
              ZoneOffset.ofTotalSeconds(Integer.parseInt(parts[1]))));
    }
    if (history.getLast().equals("never")) {
      return ZoneRules.of(first, first, List.of(), changes, List.of());
    }
    ZoneRules merged = ZoneId.of(name).getRules();
    merged.getTransitions().stream()
        .filter(change -> change.toEpochSecond() >= Long.parseLong(history.getLast()))
        .forEach(changes::add);
    return ZoneRules.of(first, first, List.of(), changes, merged.getTransitionRules());
  }

  @Override
  protected NavigableMap<String, ZoneRules> provideVersions(String id) {
    return new TreeMap<>(Map.of("backzone", provideRules(id, false)));
  }
}
