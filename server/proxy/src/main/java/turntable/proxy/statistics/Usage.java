package turntable.proxy.statistics;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * How one role has used one statement.
 *
 * @param shape the same for statements that differ only in the names of similar tables
 * @param manyTables whether it stands for all those, of which {@code text} is one
 */
public record Usage(
    long role,
    long database,
    long shape,
    boolean manyTables,
    String text,
    Timings a,
    Timings b,
    Timings cached) {
  private record Key(long role, long database, long shape, String text) {}

  public Timings total() {
    return a.plus(b).plus(cached);
  }

  public String shownText() {
    return manyTables ? text + " /* and on similar tables */" : text;
  }

  /** Adds up the proxies' counts. A shape that any has seen on many tables gets one row. */
  static List<Usage> merge(List<Usage> all) {
    Set<Key> many =
        all.stream()
            .filter(Usage::manyTables)
            .map(each -> each.key(""))
            .collect(Collectors.toSet());
    return List.copyOf(
        all.stream()
            .collect(
                Collectors.toMap(
                    each -> each.key(many.contains(each.key("")) ? "" : each.text),
                    each -> each,
                    Usage::plus))
            .values());
  }

  private Key key(String shown) {
    return new Key(role, database, shape, shown);
  }

  Usage plus(Usage other) {
    return new Usage(
        role,
        database,
        shape,
        manyTables || other.manyTables,
        text.compareTo(other.text) <= 0 ? text : other.text,
        a.plus(other.a),
        b.plus(other.b),
        cached.plus(other.cached));
  }
}
