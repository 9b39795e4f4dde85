package turntable.proxy.plan;

import java.util.Collections;
import java.util.EnumSet;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * How a plan runs, chosen once from its {@link Need}s. A run then only asks which of the shortcuts
 * its own {@link Conditions} leave open.
 */
public record PlanRoute(Path path, Set<Shortcut> shortcuts) {
  static PlanRoute of(CachedPlan plan) {
    Set<Need> needs = Need.of(plan);
    Set<Shortcut> shortcuts = EnumSet.allOf(Shortcut.class);
    shortcuts.removeIf(shortcut -> !shortcut.meets(needs));
    return new PlanRoute(Path.cheapestFor(needs), Collections.unmodifiableSet(shortcuts));
  }

  public boolean allows(Shortcut shortcut, Conditions conditions) {
    return shortcuts.contains(shortcut) && shortcut.allows(conditions);
  }

  /** Whether the proxy computes the answer, though it may get a table's rows from an engine. */
  public boolean staysInProxy(Conditions conditions) {
    return path == Path.PROXY_READ || allows(Shortcut.NO_ENGINE, conditions);
  }

  /** For EXPLAIN. */
  public String describe(Conditions conditions) {
    String open =
        shortcuts.stream()
            .filter(shortcut -> shortcut.allows(conditions))
            .map(Shortcut::label)
            .collect(Collectors.joining(", "));
    return open.isEmpty() ? path.label() : path.label() + " (shortcuts: " + open + ")";
  }
}
