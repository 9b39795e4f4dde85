package turntable.rewrite;

import static java.util.Objects.requireNonNull;

import java.time.ZoneId;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import turntable.sql.pack.SparkType;
import turntable.sql.plan.Source;

/** What the printers of one statement share. */
final class Context {
  private final List<Source> sources;
  private final ZoneId zone;
  private final Set<Rule> used = EnumSet.noneOf(Rule.class);
  private final Map<Integer, Shared> shared = new HashMap<>();
  private int aliases;

  /** A common table expression. */
  record Shared(String name, List<SparkType> types) {}

  Context(List<Source> sources, ZoneId zone) {
    this.sources = sources;
    this.zone = zone;
  }

  Source source(int slot) {
    return sources.get(slot);
  }

  ZoneId zone() {
    return zone;
  }

  void use(Rule rule) {
    used.add(rule);
  }

  List<String> rulesUsed() {
    return used.stream().map(Rule::label).toList();
  }

  /** Aliases never repeat, so an inner query cannot hide an outer one's column. */
  String newAlias() {
    return "r" + aliases++;
  }

  Shared share(int id, List<SparkType> types) {
    Shared table = new Shared("w" + aliases++, types);
    shared.put(id, table);
    return table;
  }

  Shared shared(int id) {
    return requireNonNull(shared.get(id));
  }
}
