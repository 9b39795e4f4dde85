package turntable.control.subscription;

import static java.util.Objects.requireNonNull;

import java.sql.SQLException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.controlapi.Subscription;
import turntable.sql.SqlState;

/**
 * How far a subscription has got. It is kept in a table, so that it commits with the rows. Each
 * change fails if another has made it first, so two controllers never apply anything twice.
 */
final class Progress {
  /** The row of the stream's position and {@link History}. Each other is a table's copy. */
  private static final String STREAM = "";

  /** A stamp is stored after the memberships, where earlier releases take it for one that ended. */
  private static final String STAMP = " #";

  /** Among the memberships, marks the start of the server that gave the copy. */
  private static final String STARTED = "@";

  /** Among the memberships, marks the {@link #horizonOf horizon}. */
  private static final String HORIZON = "^";

  /** Among the memberships, marks a table of which a change may be missing for no meant reason. */
  private static final String SUSPECT = "!";

  /** No table's own stamp starts with this. */
  private static final String DOUBTED = "?";

  /**
   * A table here that has every commit before {@code position}.
   *
   * @param memberships as when it was copied, and then the marks. None if it has missed changes.
   * @param stamp as when the rows were last known to agree. Empty if an earlier release copied it.
   */
  record Copy(String name, long position, List<String> memberships, String stamp, Outline outline) {
    private static Copy read(String name, long position, String text) {
      String[] parts = text.split(STAMP, 2);
      List<String> words = parts[0].isEmpty() ? List.of() : List.of(parts[0].split(" "));
      return new Copy(
          name,
          position,
          words.stream().filter(word -> !Outline.owns(word)).toList(),
          parts.length > 1 ? parts[1] : "",
          Outline.read(words));
    }

    private String text() {
      return String.join(" ", Stream.concat(memberships.stream(), outline.words()).toList())
          + STAMP
          + stamp;
    }

    /** In place of any other value of that mark. */
    private Copy marked(String mark, String value) {
      Stream<String> others = memberships.stream().filter(each -> !each.startsWith(mark));
      return new Copy(
          name, position, Stream.concat(others, Stream.of(mark + value)).toList(), stamp, outline);
    }

    private Copy doubted() {
      return new Copy(name, position, memberships, stamp.replaceFirst("^.?", DOUBTED), outline);
    }

    /** The table's id on the source, or 0. */
    private long id() {
      return memberships.isEmpty() ? 0 : Long.parseLong(memberships.getFirst().split("/", 2)[0]);
    }
  }

  private record Stored(String name, long position, String text) {}

  private final String table;
  private final Map<String, Copy> byName = new ConcurrentHashMap<>();
  private final Map<Long, Copy> byId = new ConcurrentHashMap<>();
  private long position;
  private History history = History.NONE;

  Progress(Sql target, Subscription subscription) throws SQLException {
    table = tableOf(subscription);
    if (!target.has(table)) {
      target.run(
          "CREATE SCHEMA IF NOT EXISTS %s; CREATE TABLE %2$s (name text PRIMARY KEY, lsn bigint NOT NULL, memberships text NOT NULL); INSERT INTO %2$s VALUES (?, ?, '')"
              .formatted(schemaOf(subscription), table),
          STREAM,
          subscription.start());
    }
    List<Stored> rows =
        target.query(
            row -> new Stored(row.getString(1), row.getLong(2), row.getString(3)),
            "SELECT name, lsn, memberships FROM " + table);
    // Of a table that was copied under two names, the newer copy counts.
    rows.sort(Comparator.comparingLong(Stored::position));
    for (Stored each : rows) {
      if (each.name().equals(STREAM)) {
        position = each.position();
        history = History.read(each.text(), position);
      } else {
        remember(Copy.read(each.name(), each.position(), each.text()));
      }
    }
  }

  static void drop(Sql target, Subscription subscription) throws SQLException {
    target.run("DROP SCHEMA IF EXISTS " + schemaOf(subscription) + " CASCADE");
  }

  /** Waits for a commit that is under way, and holds off others. Null if there is no table. */
  static @Nullable Progress locked(Sql target, Subscription subscription) throws SQLException {
    if (!target.has(tableOf(subscription))) {
      return null;
    }
    target.run("LOCK " + tableOf(subscription));
    return new Progress(target, subscription);
  }

  private static String tableOf(Subscription subscription) {
    return schemaOf(subscription) + ".progress";
  }

  private static String schemaOf(Subscription subscription) {
    return Subscription.SCHEMA_PREFIX + subscription.id();
  }

  /** Every commit before it has been applied. */
  long position() {
    return position;
  }

  History history() {
    return history;
  }

  void advance(Sql target, long to, History now) throws SQLException {
    update(target, STREAM, position, to, now.text(to));
    position = to;
    history = now;
  }

  private void update(Sql target, String name, long from, long to, String text)
      throws SQLException {
    String update = "UPDATE " + table + " SET lsn = ?, memberships = ? WHERE name = ? AND lsn = ?";
    if (target.run(update, to, text, name, from) != 1) {
      throw overtaken();
    }
  }

  static SQLException overtaken() {
    return Sql.refusal(SqlState.SERIALIZATION_FAILURE, "another controller has gone ahead");
  }

  /** Where the changes of the source's table go, whatever its name was when they were made. */
  @Nullable Copy copyOf(long id) {
    return byId.get(id);
  }

  Set<Long> followedIds() {
    return byId.keySet();
  }

  /** Of all the tables that have ever been copied. */
  Set<String> names() {
    return byName.keySet();
  }

  /** Whether it has been copied, and one of its memberships has lasted ever since. */
  boolean follows(Published published) {
    Copy copy = copyOf(published.id());
    return copy != null
        && copy.name().equals(published.name())
        && !Collections.disjoint(copy.memberships(), published.memberships());
  }

  /** Whether only a comparison can tell that no change was left out. */
  boolean doubts(Published published) {
    Copy copy = copyOf(published.id());
    return copy != null
        && (!published.stamp().startsWith(copy.stamp())
            || !copy.outline().relabelledBy(published.outline()).isEmpty()
            || suspects(published));
  }

  /**
   * Whether no difference may pass for one that is meant. Each kind of change that is published, or
   * was, must have had a membership all along.
   */
  boolean suspects(Published published) {
    Copy copy = copyOf(published.id());
    return copy != null
        && (copy.memberships().contains(SUSPECT)
            || published.kindsThrough(copy.memberships())
                != (copy.outline().kinds() | published.outline().kinds()));
  }

  /** Whether it has columns whose first values have not been checked. */
  boolean hasNewColumns(Published published) {
    Copy copy = copyOf(published.id());
    return copy != null
        && !copy.outline().isEmpty()
        && copy.outline().columns() < published.outline().columns();
  }

  void noteNewColumns(Sql target, Published published, boolean agree) throws SQLException {
    Copy copy = requireNonNull(copyOf(published.id()));
    Outline longer = copy.outline().withColumns(published.outline().columns());
    store(target, new Copy(copy.name(), copy.position(), copy.memberships(), copy.stamp(), longer));
    if (!agree) {
      suspect(target, published.id());
    }
  }

  /** Whether it has only gained names to watch, or an earlier release has stored less of it. */
  boolean hasOnlyGrown(Published published) {
    Copy copy = copyOf(published.id());
    return copy != null
        && follows(published)
        && !doubts(published)
        && !(published.stamp().equals(copy.stamp())
            && !copy.outline().isEmpty()
            && published.outline().labels().equals(copy.outline().labels()));
  }

  /** The position that the source must have reached at some time. */
  long furthest() {
    return byName.values().stream().mapToLong(Copy::position).reduce(position, Math::max);
  }

  /** Until the stream has reached every copy's position, the tables show different moments. */
  boolean isOfOneMoment() {
    return position == furthest();
  }

  /** {@code started} is that of {@link Source#started}. */
  void noteCopy(Sql target, Published published, long at, String started) throws SQLException {
    List<String> marked =
        Stream.concat(published.memberships().stream(), Stream.of(STARTED + started)).toList();
    store(target, new Copy(published.name(), at, marked, published.stamp(), published.outline()));
  }

  /** It is followed from the rows that it has, as under copy_data = false. */
  void noteUncopied(Sql target, Published published) throws SQLException {
    noteCopy(target, published, 0, "");
  }

  void noteAgreement(Sql target, Published published, String started) throws SQLException {
    Copy copy = copyOf(published.id());
    if (copy != null) {
      noteCopy(target, published, copy.position(), started);
    }
  }

  /**
   * No transaction of the source before this one has changed the table's stamp since it was stored.
   * Zero if none is known.
   */
  long horizonOf(Published published) {
    Copy copy = copyOf(published.id());
    return Stream.ofNullable(copy)
        .flatMap(each -> each.memberships().stream())
        .filter(each -> each.startsWith(HORIZON))
        .mapToLong(each -> Long.parseLong(each.substring(HORIZON.length())))
        .findAny()
        .orElse(0);
  }

  /** {@code horizon} is a {@link Source#horizon} from before the table's stamp was read. */
  void noteHorizon(Sql target, Published published, long horizon) throws SQLException {
    Copy copy = copyOf(published.id());
    if (copy != null && horizon > horizonOf(published)) {
      store(target, copy.marked(HORIZON, Long.toString(horizon)));
    }
  }

  /**
   * Whether its copy may differ for a reason that no stamp shows. Earlier releases missed changes.
   * And the stream's history does not cover a copy that is ahead of it when the source restarts.
   */
  boolean isUnproven(Published published, String started) {
    Copy copy = copyOf(published.id());
    return copy != null
        && copy.position() > 0
        && (copy.stamp().isEmpty()
            || (copy.position() > position && !copy.memberships().contains(STARTED + started)));
  }

  void doubt(Sql target, Published published) throws SQLException {
    store(target, requireNonNull(copyOf(published.id())).doubted());
  }

  /** From now on only equal rows will do. */
  void suspect(Sql target, long id) throws SQLException {
    Copy copy = copyOf(id);
    if (copy != null) {
      store(target, copy.doubted().marked(SUSPECT, ""));
    }
  }

  /** The table must be copied again before any more of its changes are applied. */
  void giveUp(Sql target, long id) throws SQLException {
    Copy copy = copyOf(id);
    if (copy != null) {
      store(target, Copy.read(copy.name(), copy.position(), ""));
    }
  }

  private void store(Sql target, Copy copy) throws SQLException {
    String text = copy.text();
    Copy old = byName.get(copy.name());
    if (old == null) {
      target.run("INSERT INTO " + table + " VALUES (?, ?, ?)", copy.name(), copy.position(), text);
    } else {
      update(target, copy.name(), old.position(), copy.position(), text);
      byId.remove(old.id(), old);
    }
    remember(copy);
  }

  private void remember(Copy copy) {
    byName.put(copy.name(), copy);
    if (copy.id() != 0) {
      byId.put(copy.id(), copy);
    }
  }
}
