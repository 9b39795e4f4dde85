package turntable.engine.run;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.SequenceReply;
import turntable.engineapi.Call;
import turntable.engineapi.Draft;
import turntable.engineapi.Reply;
import turntable.engineapi.Retrace;
import turntable.engineapi.SequenceCalls;
import turntable.engineapi.SequenceClient;
import turntable.engineapi.SequenceProtocol;
import turntable.engineapi.Values;
import turntable.kernel.CountedRows;
import turntable.kernel.DataSource;
import turntable.kernel.MemorySource;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.net.Deadline;
import turntable.net.TimeLimits;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.WorkMemory;
import turntable.sql.plan.Program;
import turntable.sql.plan.Source;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.sql.type.ChanceLog;
import turntable.sql.type.DrawLog;
import turntable.sql.type.Environment;
import turntable.sql.type.IntervalStyle;
import turntable.sql.type.SequenceRef;
import turntable.sql.type.SqlType;
import turntable.table.Change;
import turntable.table.Snapshot;
import turntable.table.Tables;

/** One run of a statement: its parameters, its clock and the rows in its slots. */
public final class Execution {
  private final Services services;
  private final Job job;
  private final Call call;
  private final Compiled statement;
  private final List<Relation> slots;
  private List<@Nullable Object> parameters;
  private final ZoneId sessionZone;
  private final @Nullable View[] views;
  private final @Nullable Speculation speculation;
  private @Nullable Snapshot substitute;
  private int replacedSlot = -1;

  /** Null until it is retraced. */
  private @Nullable ChanceLog secondChances;

  private @Nullable DrawLog onlyDraws;
  private List<EntryChange> premises = List.of();
  private SequenceClient.@Nullable Source leases;
  private @Nullable Double fixedDraw;
  private @Nullable Function<PlannedQuery, BatchStream> savedOpener;
  private final Map<Integer, SavedRows> saved = new HashMap<>(0);

  /** A table as it was committed, and with the transaction's own work on top. */
  public record View(Snapshot committed, Snapshot own, boolean staged) {}

  public Execution(Services services, Job job, Call call) {
    this.services = services;
    this.job = job;
    this.call = call;
    this.statement = services.plans().get(call);
    this.slots = services.plans().slots(call);
    WorkMemory.expectValue(call.parameters().length);
    this.parameters = Values.decode(call.parameters());
    this.sessionZone = SessionZones.of(call.zone());
    this.views = new View[slots.size()];
    this.speculation = null;
    if (call.retrace() instanceof Retrace.Later) {
      job.oweTrail();
    }
    prepareSaved();
  }

  private Execution(Execution first, Speculation speculation, Map<Integer, ?> replaced) {
    this.services = first.services;
    this.job = first.job;
    this.call = first.call;
    this.statement = first.statement;
    this.slots = first.slots;
    this.parameters = replaced.isEmpty() ? first.parameters : new ArrayList<>(first.parameters);
    this.sessionZone = first.sessionZone;
    this.views = first.views;
    this.speculation = speculation;
    replaced.forEach(parameters::set);
    prepareSaved();
  }

  /** A new run of the same call, with other values for some of its parameters. */
  public Execution within(Speculation given, Map<Integer, ?> replaced) {
    return new Execution(this, given, replaced);
  }

  private void prepareSaved() {
    if (statement.program() instanceof Program.Write<PlannedQuery> write) {
      for (PlannedQuery query : write.saved()) {
        saved.put(views.length - write.saved().size() + saved.size(), savedRowsOf(query, write));
      }
    }
  }

  private SavedRows savedRowsOf(PlannedQuery query, Program.Write<PlannedQuery> write) {
    return new SavedRows(
        () -> savedOpener == null ? open(query) : savedOpener.apply(query),
        query.types(),
        new SavedRows.Folder(services.tables(), slots.get(write.target()).id(), call.position()));
  }

  /** Puts the rows of a write's {@code changes} query in files that any node can read. */
  public Draft.Saved spool(Program.Write<PlannedQuery> write, List<Batch> first, BatchStream rest) {
    SavedRows rows = savedRowsOf(write.changes(), write);
    rows.store(first, rest);
    return requireNonNull(rows.export());
  }

  public BatchStream openSpooled(
      Program.Write<PlannedQuery> write, Draft.Saved spooled, long skippedLots) {
    SavedRows rows = savedRowsOf(write.changes(), write);
    rows.restore(spooled);
    int[] fields = IntStream.range(0, write.changes().types().size()).toArray();
    return rows.read(fields, skippedLots);
  }

  public Map<Integer, Draft.Saved> exportSaved() {
    Map<Integer, Draft.Saved> exported = new HashMap<>();
    saved.forEach((slot, rows) -> exported.compute(slot, (_, _) -> rows.export()));
    return exported;
  }

  /** Has the queries that fill the SAVED slots run in this way from now on. */
  public void openSavedBy(Function<PlannedQuery, BatchStream> opener) {
    savedOpener = opener;
  }

  public void restoreSaved(Map<Integer, Draft.Saved> exported) {
    exported.forEach((slot, rows) -> requireNonNull(saved.get(slot)).restore(rows));
  }

  /** For a write that ran elsewhere. A query that needs its saved rows then fails in this way. */
  public void loseSaved(Supplier<SqlException> error) {
    saved.values().forEach(rows -> rows.lose(error));
  }

  public Services services() {
    return services;
  }

  public Job job() {
    return job;
  }

  public Call call() {
    return call;
  }

  public DataSource rowsIn(int slot) {
    return statement.sources().get(slot).role() == Source.Role.SAVED
        ? requireNonNull(saved.get(slot))
        : speculation != null ? speculation.rowsOf(slots.get(slot)) : view(slot).own();
  }

  public Relation relation(int slot) {
    return slots.get(slot);
  }

  List<Relation> relations() {
    return slots;
  }

  List<@Nullable Object> parameters() {
    return parameters;
  }

  /** For a verified write, which sees its target so. */
  public void listRecomputations(Snapshot target) {
    job.listRecomputationsIn(new Recomputations(this, target));
  }

  public Compiled statement() {
    return statement;
  }

  /** Loads every table now, so that no worker thread of the kernel does. */
  public void loadTables() {
    loadTablesExcept(-1);
  }

  /** Whether the slot is the target of a write that starts it afresh, and so is never read. */
  public boolean replaces(int slot) {
    return slot == replacedSlot;
  }

  public void loadTablesExcept(int exceptSlot) {
    replacedSlot = exceptSlot;
    for (int slot = 0; slot < views.length; slot++) {
      Source.Role role = statement.sources().get(slot).role();
      if (slot != exceptSlot && (role == Source.Role.TABLE || role == Source.Role.TARGET)) {
        view(slot);
      }
    }
  }

  /** Has every slot of the call's one table show this committed state, whatever the call says. */
  public void readInstead(Snapshot committed) {
    substitute = committed;
  }

  public View view(int slot) {
    View view = views[slot];
    if (view == null) {
      Relation relation = slots.get(slot);
      for (int other = 0; other < views.length && view == null; other++) {
        if (views[other] != null
            && slots.get(other).id() == relation.id()
            && slots.get(other).definition().equals(relation.definition())) {
          view = views[other];
        }
      }
      views[slot] = view = view != null ? view : load(relation);
    }
    return view;
  }

  /** The version of each of the call's tables. */
  public long[] versionsRead() {
    long[] versions = new long[call.tables().size()];
    for (int i = 0; i < versions.length; i++) {
      int slot = 0;
      while (slots.get(slot).id() != call.tables().get(i).id()) {
        slot++;
      }
      versions[i] = view(slot).committed().version();
    }
    return versions;
  }

  private View load(Relation relation) {
    Definition.Table definition = (Definition.Table) relation.definition();
    for (Call.Table table : call.tables()) {
      if (table.id() == relation.id()) {
        Snapshot committed = committed(table, definition);
        if (table.unchangedSince() != 0) {
          requireUnchanged(table, committed);
        }
        boolean staged = table.cachedPart() != 0 || !table.parts().isEmpty();
        return new View(
            committed,
            staged ? services.staged().over(committed, table, call.position()) : committed,
            staged);
      }
    }
    throw new IllegalStateException("the call has no version of " + relation.name());
  }

  private void requireUnchanged(Call.Table table, Snapshot now) {
    Tables tables = services.tables();
    long then = tables.atPosition(table.id(), table.unchangedSince(), now.definition()).version();
    for (long version = then; version < now.version(); version++) {
      // A flip takes a version too, and changes nothing.
      if (!tables
          .changesBetween(table.id(), version, version + 1, table.position(), now.definition())
          .equals(List.of(new Change.Rows(List.of())))) {
        throw new SqlException(
                SqlState.SERIALIZATION_FAILURE,
                "could not serialize access due to concurrent update")
            .with('H', "Lock the table before the transaction's first query.");
      }
    }
  }

  private Snapshot committed(Call.Table table, Definition.Table definition) {
    if (substitute != null) {
      return substitute;
    }
    if (table.version() == Call.Table.NEWEST) {
      Snapshot newest = services.tables().newestSeen(table.id(), definition);
      if (newest == null) {
        throw AgainException.overtaken();
      }
      return newest;
    }
    if (table.version() == Call.Table.UNCOMMITTED) {
      return services.tables().empty(table.id(), definition);
    }
    if (table.version() == Call.Table.AS_IT_WAS) {
      return services.tables().asItWas(table.id(), table.position(), definition);
    }
    return table.version() == Call.Table.AT_POSITION
        ? services.tables().atPosition(table.id(), table.position(), definition)
        : services.tables().at(table.id(), table.version(), table.position(), definition);
  }

  /** For a write at its table's writer. */
  public void drawFrom(SequenceClient.Source leased) {
    leases = leased;
  }

  /**
   * For a write without a read point. No rollback undoes a draw, so the catalog checks first. What
   * is drawn under a lease, the proxy gives back.
   */
  public void drawOnlyIf(List<EntryChange> conditions) {
    premises = conditions;
  }

  public BatchStream open(PlannedQuery query) {
    return open(query, this::rowsIn, false);
  }

  /**
   * Runs a query with {@code rows} in the slots of one role. Giving the TARGET makes it a re-check.
   */
  public BatchStream open(PlannedQuery query, Source.Role role, DataSource rows) {
    return open(query, Map.of(role, rows));
  }

  public BatchStream open(PlannedQuery query, Map<Source.Role, DataSource> given) {
    return open(query, with(query, given), given.containsKey(Source.Role.TARGET));
  }

  /** For rows that no query has computed yet, so that it is no re-check. */
  public BatchStream openFirst(PlannedQuery query, Map<Source.Role, DataSource> given) {
    return open(query, with(query, given), false);
  }

  private IntFunction<DataSource> with(PlannedQuery query, Map<Source.Role, DataSource> given) {
    Recomputations list = job.recomputations();
    if (list != null) {
      list.note(query, given);
    }
    return slot -> {
      DataSource rows = given.get(statement.sources().get(slot).role());
      return rows != null ? rows : rowsIn(slot);
    };
  }

  public BatchStream open(PlannedQuery query, Source.Role role, List<@Nullable Object[]> rows) {
    return open(query, role, MemorySource.ofRows(typesOf(role), rows));
  }

  /** Empty if no slot has the role. */
  public List<SqlType> typesOf(Source.Role role) {
    List<SqlType> types = List.of();
    for (Source source : statement.sources()) {
      if (source.role() == role) {
        types = source.types();
      }
    }
    return types;
  }

  private BatchStream open(PlannedQuery query, IntFunction<DataSource> data, boolean recheck) {
    return open(query, data, surroundings(recheck));
  }

  public BatchStream open(
      PlannedQuery query, IntFunction<DataSource> data, Environment environment) {
    if (onlyDraws != null) {
      return query.singly().open(data, parameters, environment);
    }
    long profile = job.terms().profile();

    return (profile == 0 ? query : services.profiles().watched(profile, query, data))
        .open(data, parameters, environment);
  }

  /** The environment in which this engine runs queries. */
  public Environment surroundings(boolean recheck) {
    Environment own = new Surroundings(services.zoneOfQueries(sessionZone), recheck);
    return fixedDraw == null ? own : own.withFixedDraw(fixedDraw);
  }

  /**
   * Starts anew, row by row, after a failure. It computes its saved rows again, and does not sleep.
   */
  public BatchStream retrace(PlannedQuery changes, ChanceLog chances) {
    secondChances = chances;
    saved.clear();
    prepareSaved();
    savedOpener = query -> query.singly().open(this::rowsIn, parameters, surroundings(false));
    return savedOpener.apply(changes);
  }

  /** For a second run that must leave every sequence as it is. */
  public void drawOnlyFrom(DrawLog values) {
    onlyDraws = values;
  }

  /** Has a parameter's rows given as {@link CountedRows}. */
  public void countRows(int parameter, IntConsumer onAsked) {
    parameters = new ArrayList<>(parameters);
    parameters.set(
        parameter, new CountedRows((List<?>) requireNonNull(parameters.get(parameter)), onAsked));
  }

  /** For a run that is only compared with another. */
  public void fixDraws(double draw) {
    fixedDraw = draw;
  }

  /** Encodes rows of these types for the client, and returns the first chunk. */
  public Reply.Rows answer(BatchStream rows, List<SqlType> types) {
    DataRows encoded = new DataRows(rows, types, call, session());
    if (speculation == null) {
      return job.answer(encoded);
    }
    try (encoded) {
      Reply.Rows all = encoded.next();
      if (all.more()) {
        throw speculation.refusal();
      }
      return all;
    }
  }

  /** For turning values into the text that the client would see. */
  public Environment session() {
    return new Surroundings(sessionZone, false);
  }

  private final class Surroundings implements Environment, SequenceClient.Waiter {
    private final ZoneId zone;
    private final boolean recheck;

    Surroundings(ZoneId zone, boolean recheck) {
      this.zone = zone;
      this.recheck = recheck;
    }

    @Override
    public ZoneId timeZone() {
      return zone;
    }

    @Override
    public IntervalStyle intervalStyle() {
      return Objects.requireNonNullElse(call.intervalStyle(), IntervalStyle.POSTGRES);
    }

    @Override
    public long transactionTime() {
      return call.transactionTime();
    }

    @Override
    public long statementTime() {
      return call.statementTime();
    }

    @Override
    public @Nullable ChanceLog chances() {
      return speculation != null ? null : secondChances != null ? secondChances : job.chances();
    }

    @Override
    public void noteClock() {
      if (speculation != null) {
        speculation.noteClock();
      }
    }

    @Override
    public long memoryLimit() {
      return job.terms().memoryBytes();
    }

    @Override
    public void checkCancelled() {
      if (speculation != null) {
        speculation.countWork();
      }
      job.checkCancelled();
    }

    /**
     * A statement has slept once already by the time that it re-checks rows, and it may hold locks.
     */
    @Override
    public void sleep(Duration duration) {
      if (speculation != null) {
        throw speculation.refusal();
      }
      if (!recheck && secondChances == null) {
        idle(duration);
      }
    }

    private void idle(Duration duration) {
      job.setIdle(true);
      try {
        Environment.super.sleep(duration);
      } finally {
        job.setIdle(false);
      }
    }

    @Override
    public SequenceRef.Drawn takeFromSequence(SequenceRef sequence, int count) {
      if (speculation != null) {
        return speculation.draw(sequence, count);
      }
      if (onlyDraws != null) {
        return onlyDraws.takeAgain(sequence.id(), count);
      }
      for (Reply.LastValue kept : call.drawn()) {
        if (kept.sequenceId() == sequence.id()) {
          job.sequences().add(sequence.id(), kept.alterations());
          job.noteDraw(sequence.id(), kept.value(), 0);
          return new SequenceRef.Drawn(kept.value(), sequence.increment(), 1);
        }
      }
      SequenceRef.Drawn again = job.draws().take(sequence.id(), count);
      if (again.count() > 0) {
        return again;
      }
      Reply.Spare drawn = job.spare().take(sequence.id(), count);
      if (drawn != null) {
        job.sequences().add(sequence.id(), drawn.alterations());
      } else {
        drawn = draw(sequence, count);
        job.spare().add(drawn);
      }
      job.draws().add(drawn.asRun());
      job.noteDraw(sequence.id(), drawn.values().last(), drawn.turn());
      return drawn.values();
    }

    private Reply.Spare draw(SequenceRef sequence, int count) {
      long alteration = call.alterations().getOrDefault(sequence.id(), 0L);
      DrawLog.Run run =
          new SequenceClient(
                  leases != null && alteration == 0 && sequence.cache() == 1
                      ? leases
                      : new SequenceCalls(services.catalog(), services.transport()),
                  request -> request.apply(Services.catalogDeadline()),
                  job.sequences(),
                  this)
              .draw(sequence, alteration, count, this::cached);
      return new Reply.Spare(
          sequence.id(), run.values(), job.sequences().alterationsSeen(sequence.id()), run.turn());
    }

    @Override
    public void putBack(long sequenceId, long count) {
      if (speculation != null) {
        throw speculation.refusal();
      }
      job.draws().putBack(sequenceId, count);
    }

    @Override
    public void noteLatest(long sequenceId) {
      job.draws().noteLatest(sequenceId);
    }

    @Override
    public List<EntryChange> premises() {
      return premises;
    }

    /** A proxy that does not answer only costs a gap. */
    private SequenceRef.Drawn cached(SequenceProtocol.Swap swap) {
      return services
          .transport()
          .call(
              job.caller(),
              SequenceProtocol.CACHED,
              new SequenceProtocol.OfSession(job.id(), swap),
              Deadline.after(TimeLimits.RELEASE))
          .exceptionally(_ -> SequenceRef.Drawn.NONE)
          .join();
    }

    /** If its proxy has gone, the job is soon abandoned. */
    @Override
    public SequenceProtocol.Turn turn(long sequenceId, SequenceReply.Held held) {
      job.queueing().begin();
      job.setIdle(true);
      try {
        return services
            .transport()
            .call(
                job.caller(),
                SequenceProtocol.TURN,
                new SequenceProtocol.Blocked(job.id(), sequenceId, held),
                Deadline.after(TimeLimits.LONGEST_SILENCE))
            .exceptionally(_ -> SequenceProtocol.Turn.HELD_UP)
            .join();
      } finally {
        job.setIdle(false);
        job.queueing().end();
      }
    }

    @Override
    public void pause(Duration pause, long since) {
      job.checkLockTimeout(since);
      job.queueing().begin();
      try {
        idle(pause);
      } finally {
        job.queueing().end();
      }
    }

    @Override
    public void excuse(long nanos) {
      job.queueing().excuse(nanos);
      if (job.patienceNanos() < 0) {
        throw SequenceClient.overdue();
      }
    }
  }
}
