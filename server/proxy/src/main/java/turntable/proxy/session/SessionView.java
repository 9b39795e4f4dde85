package turntable.proxy.session;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.ReadPoint;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.Rights;
import turntable.proxy.plan.NameContext;
import turntable.proxy.settings.ProxySettings;
import turntable.proxy.spi.Activity;
import turntable.proxy.spi.Forecast;
import turntable.proxy.spi.SessionInfo;
import turntable.proxy.spi.SessionSequences;
import turntable.proxy.spi.SystemCatalog;
import turntable.proxy.statistics.Statistics;
import turntable.proxy.transaction.PastReading;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Access;
import turntable.sql.schema.Namespace;
import turntable.sql.syntax.Sourced;
import turntable.sql.syntax.Statement;

/** A session as system views, session functions and procedures see it during one statement. */
public final class SessionView implements SessionInfo {
  private final Session session;
  private @Nullable Entries entries;
  private @Nullable SessionSequences sequences;
  private @Nullable SessionView atSnapshot;

  /** How many statements routines had run before this one. Negative if it follows no change. */
  private long statementsBefore;

  public SessionView(Session session, @Nullable Entries confirmed) {
    this.session = session;
    this.entries = confirmed;
    this.statementsBefore = session.nesting().statements();
  }

  @Override
  public @Nullable String tempSchema() {
    return session.temporary().name();
  }

  @Override
  public Forecast foresee(Item routine) {
    return session.introspection().foresee(routine, session, entries());
  }

  @Override
  public Forecast foresee(Sourced<Statement> statement, @Nullable Entries supposed) {
    return session
        .introspection()
        .foresee(statement, session, supposed == null ? entries() : supposed, supposed != null);
  }

  @Override
  public int triggerDepth() {
    return session.nesting().triggerDepth();
  }

  @Override
  public int processId() {
    return session.processId();
  }

  @Override
  public InetSocketAddress clientAddress() {
    return session.client().address();
  }

  @Override
  public InetSocketAddress serverAddress() {
    ProxySettings proxy = session.services().settings();
    return new InetSocketAddress(
        proxy.self().address().host(),
        session.client().cameToEndpoint() ? proxy.endpointPort() : proxy.sqlPort());
  }

  @Override
  public String database() {
    return session.database().name();
  }

  @Override
  public String firstDatabase() {
    return session.services().settings().database();
  }

  @Override
  public Item sessionUser() {
    return newest(session.roles().sessionUser());
  }

  @Override
  public Item currentUser() {
    return newest(session.roles().currentUser());
  }

  @Override
  public Rights rights() {
    if (entries == null) {
      entries();
    }
    return session.roles().rights(session.transaction().entries());
  }

  @Override
  public Entries entries() {
    Entries begun = entriesAtStart();
    // A name is looked up among what the statement's own routines have made and dropped.
    return statementsBefore >= 0
            && session.nesting().statements() > statementsBefore
            && session.transaction().changesSchema()
        ? session.transaction().entries()
        : begun;
  }

  private Entries entriesAtStart() {
    if (entries == null) {
      entries = session.transaction().view().confirmedEntries();
    }
    return isPastClosed()
        ? session.transaction().past().shownTo(session.roles().currentUser().id())
        : entries;
  }

  private boolean isPastClosed() {
    PastReading past = session.transaction().past();
    return past.isEntered() && past.hidesFrom(session.roles().currentUser().id());
  }

  @Override
  public SessionInfo atSnapshot() {
    if (atSnapshot == null) {
      // These are fixed first, or they could pass the snapshot after it was found to be the newest.
      var _ = entriesAtStart();
      Entries older = isPastClosed() ? null : session.transaction().view().shownEntries();
      atSnapshot = new SessionView(session, older == null ? entries : older);
      atSnapshot.sequences = sequences;
      atSnapshot.statementsBefore = -1;
    }
    return atSnapshot;
  }

  @Override
  public boolean isWithheld(Item definition) {
    return session.transaction().past().withholds(session.roles().currentUser().id(), definition);
  }

  @Override
  public void requireUnconfined(String action) {
    session.roles().requireUnconfined(action);
  }

  @Override
  public Entries entriesAt(ReadPoint point) {
    return session.transaction().view().entriesAt(point);
  }

  @Override
  public SessionSequences sequences() {
    return sequences != null ? sequences : new StatementSequences(session, List.of());
  }

  public SessionView withSequences(SessionSequences others) {
    sequences = others;
    return this;
  }

  @Override
  public Namespace namespace() {
    return session.names(entries(), List.of());
  }

  @Override
  public List<String> schemas() {
    List<String> schemas = new ArrayList<>();
    for (String name : session.namedSchemas(entries()).stream().distinct().toList()) {
      // At the head of the path, the temporary schema counts before it is made.
      if (name.equals(NameContext.TEMP) && (schemas.isEmpty() || tempSchema() != null)) {
        schemas.add(NameContext.TEMP_PREFIX + processId());
      } else if (SystemCatalog.SCHEMAS.contains(name) || entries().schema(name) != null) {
        schemas.add(name);
      }
    }
    return schemas;
  }

  @Override
  public boolean allowed(Item role, Item object, Access.Privilege privilege) {
    return new Rights(entries(), role.id()).allows(object, privilege);
  }

  @Override
  public @Nullable String setting(String name) {
    return new SessionSettings(session).find(name, this::entries);
  }

  @Override
  public void set(String name, @Nullable String value, boolean local) {
    new SessionSettings(session).set(name, value, local);
  }

  @Override
  public List<Setting> settings() {
    return session.settings().list(this::setting);
  }

  @Override
  public Statistics statistics() {
    return session.services().statistics();
  }

  @Override
  public void warn(String message) {
    session.warn(SqlState.WARNING, message);
  }

  @Override
  public List<Activity> activity() {
    Rights rights = session.roles().rights(session.transaction().entries());
    List<Activity> known =
        session
            .services()
            .sessions()
            .everywhere(
                proxy -> warn("pg_stat_activity is incomplete: " + proxy + " does not answer"));
    return LockEvents.addTo(known, session.services())
        .map(each ->
            rights.actsAs(each.userId())
                ? each
                : new Activity(
                    each.processId(),
                    each.proxy(),
                    each.databaseId(),
                    each.userId(),
                    each.user(),
                    each.application(),
                    "",
                    0,
                    0,
                    0,
                    0,
                    0,
                    "",
                    null,
                    "<insufficient privilege>"))
        .toList();
  }

  @Override
  public DatabaseUse useOf(long databaseId) {
    return session.services().databases().useOf(databaseId, entries());
  }

  @Override
  public boolean awaitReadable(long relationId) {
    return session.transaction().locks().awaitReadable(relationId, session.cancellation());
  }

  @Override
  public boolean signal(int processId, boolean terminate) {
    session.transaction().settleLocks();
    Sessions sessions = session.services().sessions();
    Rights rights = session.roles().rights(entries());
    Activity target = sessions.find(processId);
    if (target == null) {
      return false;
    }
    if (!rights.administrator()
        && (!rights.memberOf(target.userId())
            || new Rights(entries(), target.userId()).administrator())) {
      throw Rights.denied(
          "must be an administrator, or a member of the role whose session is signalled");
    }
    return switch (sessions.signal(new Sessions.Signal(processId, null, terminate))) {
      case DONE -> true;
      case NO_SESSION -> false;
      case UNKNOWN ->
          throw new SqlException(
              SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
              "a proxy does not answer, and may yet deliver the signal");
    };
  }

  @Override
  public List<PreparedInfo> preparedStatements() {
    return session.introspection().preparedStatements();
  }

  @Override
  public List<CursorInfo> cursors() {
    return session.introspection().cursors();
  }

  private Item newest(Item role) {
    Item now = entries().byId(role.id());
    return now != null ? now : role.asDroppedRole();
  }

  @Override
  public String exportSnapshot() {
    return new ExportedSnapshots(session).export();
  }
}
