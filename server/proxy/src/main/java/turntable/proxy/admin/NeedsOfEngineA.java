package turntable.proxy.admin;

import static java.util.Objects.requireNonNull;

import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Entry;
import turntable.controlapi.ControlProtocol.Need;
import turntable.controlapi.ControlProtocol.Needs;
import turntable.controlapi.Runs;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.ddl.edit.ClusterSettings;
import turntable.proxy.drift.Quarantines;
import turntable.proxy.settings.Settings;

/**
 * What needs engine A, as rows. It can be turned off when there are none.
 *
 * @param reachesB if not, A is standing in for it
 * @param mostNamed more tables than this with one reason are only counted
 */
record NeedsOfEngineA(
    Needs needs, boolean reachesB, Entries entries, String firstDatabase, int mostNamed) {
  static final String COLUMNS =
      "kind text, name text, reason text, shape int8, role text, application text, runs int8, last_seen timestamptz, tables text";

  Stream<@Nullable Object[]> rows() {

    return Stream.of(
            setting(),
            engineB(),
            roles(),
            needs.statements().stream().map(NeedsOfEngineA::statement),
            needs.silent().stream()
                .map(node ->
                    row(
                        "node",
                        node,
                        "it has not said what it knows, so this list may be incomplete",
                        null)),
            needs.busy().stream()
                .map(node ->
                    row(
                        "work",
                        node,
                        "a statement, cursor or transaction is still open there",
                        null)),
            tables(needs.held(), "a write holds it back"),
            tables(needs.notMoved(), "it is on engine A"),
            tables(verified(), "it is verified against engine A"))
        .flatMap(Function.identity());
  }

  private Stream<@Nullable Object[]> setting() {
    return Stream.of("turntable.default_engine")
        .filter(_ -> ClusterSettings.defaultEngine(entries) == Engine.A)
        .map(name -> row("setting", name, "new tables start on engine A", null));
  }

  private Stream<@Nullable Object[]> engineB() {
    return Stream.of("engine B")
        .filter(_ -> !reachesB)
        .map(name -> row("node", name, "none of its nodes answers, so only A can serve", null));
  }

  private Stream<@Nullable Object[]> roles() {
    return entries
        .ofKind(Entry.Kind.ROLE)
        .filter(role -> "a".equalsIgnoreCase(role.role().settings().get(Settings.ENGINE)))
        .map(role -> row("role", role.name(), "its sessions force their reads to engine A", null));
  }

  private long[] verified() {
    return Quarantines.in(entries).verified().stream()
        .filter(id -> entries.byId(id) != null)
        .mapToLong(id -> id)
        .toArray();
  }

  /** With its database in front, unless that is the session's. */
  private String name(Item table) {
    long database = requireNonNull(entries.byId(table.parent())).parent();
    Item other = entries.byId(database);
    return (database == entries.database() || entries.isHere(table)
            ? ""
            : (other == null ? firstDatabase : other.name()) + ".")
        + entries.schemaName(table)
        + "."
        + table.name();
  }

  private static @Nullable Object[] statement(Need need) {
    Runs runs = need.runs();
    return runs == null
        ? row("statement", need.statement(), need.reason(), need.id())
        : ControlViews.row(
            "statement",
            need.statement(),
            need.reason(),
            need.id(),
            runs.caller().role(),
            runs.caller().application(),
            runs.count(),
            runs.lastMillis() * 1_000,
            runs.target() == null ? null : runs.target().names());
  }

  private Stream<@Nullable Object[]> tables(long[] ids, String reason) {
    Stream<String> names =
        ids.length > mostNamed
            ? Stream.of(String.format(Locale.ROOT, "each of %,d tables", ids.length))
            : ControlViews.tables(ids, entries).map(this::name);
    return names.map(name -> row("table", name, reason, null));
  }

  private static @Nullable Object[] row(
      String kind, String name, String reason, @Nullable Long shape) {
    return ControlViews.row(kind, name, reason, shape, null, null, null, null, null);
  }
}
