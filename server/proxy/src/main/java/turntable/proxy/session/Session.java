package turntable.proxy.session;

import java.net.InetSocketAddress;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.engineapi.Terms;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.net.Address;
import turntable.net.EagerThreads;
import turntable.net.Share;
import turntable.proxy.dispatch.retry.Cancellation;
import turntable.proxy.notify.Mailbox;
import turntable.proxy.plan.NameContext;
import turntable.proxy.plan.Names;
import turntable.proxy.settings.Settings;
import turntable.proxy.settings.Values;
import turntable.proxy.spi.Activity;
import turntable.proxy.transaction.AdvisoryLocks;
import turntable.proxy.transaction.OpenCursors;
import turntable.proxy.transaction.PastReading;
import turntable.proxy.transaction.TransactionState;
import turntable.proxy.wire.ConnectionEnded;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.parse.SecretText;
import turntable.sql.schema.Relation;

/** One client's state. */
public final class Session implements AdvisoryLocks.Holder {
  /** PostgreSQL's track_activity_query_size. */
  private static final int MAX_SHOWN_QUERY_LENGTH = 1024;

  private static final int MAX_KEPT_QUERY_LENGTH = 16 * MAX_SHOWN_QUERY_LENGTH;

  private static final long TIME_SLICE_NANOS = 2_000_000;

  private final Services services;
  private final Client client;
  private final Introspection introspection;
  private final Database database;
  private final int processId;
  private final int secret;
  private final Settings settings;
  private final SessionRoles roles;

  private final DrawnValues drawn = new DrawnValues(this::transaction);
  private final TransactionState transaction;
  private final Mailbox mailbox;
  private final TemporarySchema temporary;
  private final StatementClock clock;
  private final Nesting nesting = new Nesting();
  private final Notices notices;
  private final StatementHost host = new StatementHost(this);

  private long startTime = now();
  private final InetSocketAddress peer;

  /** All that a scope is worked out from. */
  private record Basis(Values settings, long roleId, Object entries, @Nullable String temporary) {}

  private @Nullable Basis scopeBasis;
  private NameContext scope = NameContext.of(List.of(), null);

  private long gaveWayAt;
  private long tracedStatements;
  private long unnamedCursors;

  /** Of the statement that ran last, which an error may follow. */
  private Terms lastTerms = Terms.NONE;

  private long runningSince;
  private Runnable whenQueueing = () -> {};

  // Other threads read these, to cancel the session or to describe it.
  private volatile @Nullable Cancellation running;
  private volatile @Nullable Cancellation cursorRunning;
  private volatile String query = "";
  private final CurrentEvent event = new CurrentEvent();
  private volatile long statementTime;
  private volatile long stateTime;
  private volatile State state = State.ACTIVE;
  private volatile boolean ending;

  private enum State {
    ACTIVE,
    IDLE,
    IN_TRANSACTION,
    ABORTED
  }

  public Session(
      Services services,
      Client client,
      OpenCursors cursors,
      Introspection introspection,
      int processId,
      int secret,
      Item role,
      Database database,
      Settings settings) {
    this.database = database;
    this.services = services;
    this.client = client;
    this.notices = new Notices(client, nesting, () -> transaction().settleLocks());
    this.introspection = introspection;
    this.processId = processId;
    this.secret = secret;
    this.settings = settings;
    this.peer = client.address();
    this.mailbox =
        new Mailbox(
            services.sessions().feed(), client, database.id(), processId, services.memory());
    this.temporary = new TemporarySchema(services, processId);
    this.transaction =
        new TransactionState(
            services.cluster(), services.memory(), settings, cursors, mailbox, temporary::name);
    this.clock = new StatementClock(processId, services.timer(), this::cancelRunning);
    this.roles = new SessionRoles(role, settings);
  }

  /** Microseconds since 1970. */
  public static long now() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  public Database database() {
    return database;
  }

  public Services services() {
    return services;
  }

  public StatementHost host() {
    return host;
  }

  public Client client() {
    return client;
  }

  @Override
  public long databaseId() {
    return database.id();
  }

  @Override
  public void abort(SqlException reason) {
    client.abort(reason);
  }

  public int processId() {
    return processId;
  }

  public int secret() {
    return secret;
  }

  public Settings settings() {
    return settings;
  }

  public SessionRoles roles() {
    return roles;
  }

  Introspection introspection() {
    return introspection;
  }

  @Override
  public void beforeWait() {
    nesting.flushWrites();
    nesting.lockComputedRows();
  }

  public Notices notices() {
    return notices;
  }

  public Nesting nesting() {
    return nesting;
  }

  public DrawnValues drawn() {
    return drawn;
  }

  public TransactionState transaction() {
    return transaction;
  }

  public Channels channels() {
    return new Channels(transaction, mailbox, nesting);
  }

  public TemporarySchema temporary() {
    return temporary;
  }

  public StatementClock clock() {
    return clock;
  }

  public long statementTime() {
    return statementTime;
  }

  public NameContext scope() {
    Entries entries = transaction.entries();
    Basis basis =
        new Basis(settings.values(), roles.currentUser().id(), entries.stamp(), temporary.name());
    if (!basis.equals(scopeBasis)) {
      scopeBasis = basis;
      scope =
          NameContext.of(namedSchemas(entries), temporary.name())
              .in(database.id())
              .asReplica(settings.values().isReplica())
              .watching(scope.watched());
    }
    return scope;
  }

  /** Adds a table to {@link NameContext#watched}. False if it was there. */
  public boolean watch(long tableId) {
    Set<Long> tables = new HashSet<>(scope().watched());
    if (!tables.add(tableId)) {
      return false;
    }
    scope = scope.watching(Set.copyOf(tables));
    return true;
  }

  /** Without those that the current role may not use. */
  public List<String> namedSchemas(Entries entries) {
    return UsableSchemas.among(settings.values().searchPath(), roles.currentUser(), entries);
  }

  public Names names(Entries entries, List<Relation> aliases) {
    return new Names(entries, scope(), services.system(), aliases)
        .in(database.name())
        .askedBy(() -> roles.rights(entries).administrator());
  }

  public void notice(SqlException notice) {
    if (!List.of("warning", "error").contains(settings.values().get(Settings.MIN_MESSAGES))) {
      notices.send("NOTICE", notice);
    }
  }

  @Override
  public void warn(SqlState warning, String message) {
    if (!settings.values().get(Settings.MIN_MESSAGES).equals("error")) {
      notices.send("WARNING", new SqlException(warning, message));
    }
  }

  public CurrentEvent event() {
    return event;
  }

  /** Notes the arrival of a message that starts work on a statement. */
  public void arrive(String text) {
    query = text.length() > MAX_KEPT_QUERY_LENGTH ? shown(text) : text;
    event.noteQuery(text.length() > MAX_KEPT_QUERY_LENGTH ? null : text);
    statementTime = now();
    transaction.touch(statementTime);
    boolean wasIdle = state == State.IDLE;
    stateTime = statementTime;
    state = State.ACTIVE;
    // The proxy may have just seen this session idle and ended it, and the client will then take
    // the statement as not run.
    if (wasIdle && ending) {
      throw new ConnectionEnded(proxyIsStopping());
    }
  }

  /**
   * Undoes {@link #arrive}, for a statement that has had no effect and is about to arrive again.
   */
  public void takeBackArrival() {
    if (!transaction.inBlock()) {
      transaction.rollback();
    }
    state = transaction.inBlock() ? State.IN_TRANSACTION : State.IDLE;
  }

  public boolean listens() {
    return !mailbox.channels().isEmpty();
  }

  /** Until {@link #stopRunning}, cancel requests and the statement timeout go to this too. */
  public void startRunning(Cancellation cancellation) {
    running = cancellation;
    clock.cancellation().passOnTo(cancellation);
    gaveWayAt = System.nanoTime();
    lastTerms = cancellation.terms();
    if (lastTerms.traced()) {
      runningSince = gaveWayAt;
      lastTerms.log(
          roles.authenticated().name().replaceAll("\\p{Cntrl}", " ")
              + " sent "
              + QueryTexts.logged(shown(query)));
      notice(
          new SqlException(
              SqlState.SUCCESSFUL_COMPLETION, "logged as statement " + lastTerms.trace()));
    }
  }

  public void whenQueueing(Runnable action) {
    whenQueueing = action;
  }

  /** Says that its statement is about to wait behind many others, and not to work. */
  public void noteQueueing() {
    whenQueueing.run();
  }

  /** For work that may fall between statements, as at a Sync. */
  public void whileRunning(Runnable work) {
    if (running != null) {
      work.run();
      return;
    }
    startRunning(newCancellation());
    try {
      work.run();
    } finally {
      stopRunning();
    }
  }

  /** Passes them on to the query under a cursor as well. */
  public void alsoRunning(Cancellation cursor) {
    cursorRunning = cursor;
    clock.cancellation().passOnTo(cursor);
  }

  public void traceFailure(SqlException error) {
    if (lastTerms.traced()) {
      lastTerms.log("the client gets error " + error.state().code());
    }
  }

  public void stopRunning() {
    if (lastTerms.traced() && running != null) {
      lastTerms.log("ended", runningSince);
    }
    cursorRunning = null;
    running = null;
  }

  /** Also gives way, since a virtual thread that never blocks would keep other sessions waiting. */
  public void checkCancelled() {
    cancellation().throwIfCancelled();
    if (EagerThreads.ranSince(gaveWayAt) > TIME_SLICE_NANOS) {
      EagerThreads.endSlice();
      gaveWayAt = System.nanoTime();
    }
  }

  /** For a cursor that a routine opens without a name. */
  public long nextCursorNumber() {
    return ++unnamedCursors;
  }

  public Share share() {
    return settings.values().terms().share();
  }

  public Terms terms() {
    return settings.values().terms().forSession(processId);
  }

  public Cancellation newCancellation() {
    Values values = settings.values();
    Terms terms = terms().withCompanion(transaction.advisoryOwnerId());
    return new Cancellation(
        values.traced() ? terms.tracedAs(processId + "." + ++tracedStatements) : terms);
  }

  /** That of the portal which is running, or else of the statement as a whole. */
  @Override
  public Cancellation cancellation() {
    Cancellation current = running;
    return current != null ? current : clock.cancellation();
  }

  /** Becomes idle. {@code tell} lets the client know that it may send its next statement. */
  public void ready(Runnable tell) {
    clock.pause();
    cursorRunning = null;
    lastTerms = Terms.NONE;
    char status = transaction.status();
    stateTime = now();
    state = status == 'I' ? State.IDLE : status == 'T' ? State.IN_TRANSACTION : State.ABORTED;
    if (status == 'I') {
      mailbox.deliver();
    }
    tell.run();
    if (ending && status == 'I') {
      client.abort(proxyIsStopping());
    }
  }

  /** From any thread. */
  public void cancel(String cause) {
    clock.cancel(cause);
  }

  private void cancelRunning(SqlException why) {
    Stream.of(running, cursorRunning).filter(Objects::nonNull).forEach(each -> each.cancel(why));
  }

  /** From any thread. */
  void terminate() {
    client.abort(
        new SqlException(
            SqlState.ADMIN_SHUTDOWN, "terminating connection due to administrator command"));
    cancel("termination");
  }

  /** From any thread. */
  void endWhenIdle() {
    ending = true;
    if (state == State.IDLE) {
      client.abort(proxyIsStopping());
    }
  }

  static SqlException proxyIsStopping() {
    return new SqlException(
        SqlState.ADMIN_SHUTDOWN, "terminating connection because the proxy is stopping");
  }

  /** From any thread, so its parts may be from slightly different moments. */
  public Activity describe() {
    String text = shown(query);
    String shown =
        switch (state) {
          case ACTIVE -> "active";
          case IDLE -> "idle";
          case IN_TRANSACTION -> "idle in transaction";
          case ABORTED -> Activity.ABORTED;
        };
    Item role = roles.authenticated();
    return new Activity(
        processId,
        services.settings().self().name(),
        database.id(),
        role.id(),
        role.name(),
        settings.values().get("application_name"),
        peer.getHostString(),
        peer.getPort(),
        startTime,
        state == State.ABORTED && !transaction.hasWork() ? 0 : transaction.startTime(),
        statementTime,
        stateTime,
        shown,
        transaction.waitsForSequence() ? LockEvents.RELATION : null,
        text);
  }

  /**
   * What outlasts a transaction, and so goes along to another proxy. Another build may read it. New
   * state of that kind belongs here; CarriedStateTest fails until it is.
   */
  public record Carried(
      int processId,
      int secret,
      Entry role,
      Database database,
      Settings.Carried settings,
      List<Entry> assumedRoles,
      DrawnValues.Carried drawn,
      @Nullable String temporarySchema,
      AdvisoryLocks.@Nullable Carried advisory,
      long startTime,
      String query,
      long statementTime,
      long stateTime,
      long highestEntryId,
      long unnamedCursors,
      long tracedStatements,
      Mailbox.@Nullable Carried mailbox,
      PastReading.@Nullable Carried past) {}

  /** Only between transactions. */
  public Carried carry() {
    return new Carried(
        processId,
        secret,
        roles.authenticated().entry(),
        database,
        settings.carry(),
        roles.carry(),
        drawn.carry(),
        temporary.name(),
        transaction.advisoryOwnerId() == 0 ? null : transaction.advisory(this).carry(),
        startTime,
        shown(query),
        statementTime,
        stateTime,
        services.entryIds().highest(),
        unnamedCursors,
        tracedStatements,
        mailbox.carry(),
        transaction.past().carry());
  }

  /** Takes up what the constructor was not given. */
  public void resume(Carried carried) {
    roles.resume(carried.assumedRoles());
    drawn.resume(carried.drawn());
    transaction.past().resume(carried.past());
    temporary.setName(carried.temporarySchema());
    if (carried.advisory() != null) {
      transaction.advisory(this).resume(carried.advisory());
    }
    if (carried.mailbox() != null) {
      mailbox.resume(carried.mailbox());
    }
    transaction.memory().chargeSettings();
    // The ids of the objects that a session makes give their order.
    services.entryIds().riseAbove(carried.highestEntryId());
    startTime = carried.startTime();
    query = carried.query();
    unnamedCursors = carried.unnamedCursors();
    tracedStatements = carried.tracedStatements();
    statementTime = carried.statementTime();
    stateTime = carried.stateTime();
    state = State.IDLE;
  }

  /** The session goes on at that proxy, so closing this copy must free nothing in the cluster. */
  public void leaveTo(Address proxy) {
    temporary.setName(null);
    mailbox.close();
    if (transaction.advisoryOwnerId() != 0) {
      transaction.advisory(this).leaveTo(proxy);
    }
  }

  /** {@code dropNamed} ends the held cursors, before the temporary tables go. */
  public void close(Runnable dropNamed) {
    stopRunning();
    clock.pause();
    mailbox.close();
    transaction.rollback();
    transaction.memory().close();
    transaction.unlockSessionLocks();

    dropNamed.run();
    temporary.abandon();
  }

  private static String shown(String query) {
    return SecretText.shown(query.substring(0, Math.min(query.length(), MAX_SHOWN_QUERY_LENGTH)));
  }
}
