package turntable.engine.run;

import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.Call;
import turntable.engineapi.PlanHash;
import turntable.engineapi.RecentRun;
import turntable.engineapi.Slots;
import turntable.engineapi.StagedPart;
import turntable.engineapi.Values;
import turntable.sql.memory.ValueSizes;
import turntable.sql.plan.Source;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.sql.type.IntervalStyle;
import turntable.table.Change;
import turntable.table.Row;

/**
 * Keeps a {@link RecentRun} of each statement for proxies' samples. Most runs only find that theirs
 * is new enough.
 */
public final class RecentRuns {
  /** Statements that share a slot take turns, so no more than this many are noted in a second. */
  private static final int SLOTS = 1 << 12;

  /** A proxy asks for each shape this often at most. */
  private static final long KEPT_NANOS = Duration.ofSeconds(1).toNanos();

  private static final int MAX_RUN_BYTES = 128 << 10;

  /** Past this, a run gets only its slot's share. */
  private static final long ROOM_BYTES = 8 << 20;

  private final AtomicReferenceArray<@Nullable Notes> slots = new AtomicReferenceArray<>(SLOTS);
  private final AtomicLong usedBytes = new AtomicLong();

  /** Null unless this run is wanted. A piece that runs again replaces its earlier run. */
  public @Nullable Notes start(Execution execution) {
    Call call = execution.call();
    int slot = slotOf(call.hash(), execution.relations(), call.zone());
    Notes last = slots.get(slot);
    long now = System.nanoTime();
    return last == null || now - last.startedAt > KEPT_NANOS || last.request == execution.job().id()
        ? new Notes(slot, now, execution)
        : null;
  }

  private static int slotOf(PlanHash hash, List<Relation> relations, String zone) {
    long key = hash.low() + zone.hashCode();
    for (Relation relation : relations) {
      key = 31 * key + relation.id();
    }
    return (int) HashCommon.mix(key) & (SLOTS - 1);
  }

  public RecentRun.Found take(RecentRun.Wanted wanted, Services services) {
    List<Relation> relations = wanted.slots().relations(Slots.CODEC::fromBytes);
    int slot = slotOf(wanted.hash(), relations, wanted.zone());
    Notes notes = slots.get(slot);
    if (notes == null
        || !notes.areOf(wanted, relations)
        || !slots.compareAndSet(slot, notes, null)) {
      return new RecentRun.Found(null);
    }
    usedBytes.addAndGet(-notes.bytes);
    return new RecentRun.Found(notes.toRun(services));
  }

  /** Only its run's thread has it until it is kept, and it does not change afterwards. */
  public final class Notes {
    private final int slot;
    private final long startedAt;
    private final long request;
    private final PlanHash hash;
    private final String zone;
    private final List<Relation> relations;
    private final List<Source> sources;
    private final List<@Nullable Object> parameters;
    private final IntervalStyle intervalStyle;
    private final long transactionTime;
    private final long statementTime;

    /** By the ids of their tables, and then their own. Null if they are too large. */
    private @Nullable Map<Long, Map<Long, Row>> rows = new HashMap<>(2);

    private long bytes;

    private Notes(int slot, long startedAt, Execution execution) {
      this.slot = slot;
      this.startedAt = startedAt;
      request = execution.job().id();
      hash = execution.call().hash();
      zone = execution.call().zone();
      relations = execution.relations();
      sources = execution.statement().sources();
      parameters = execution.parameters();
      intervalStyle = execution.session().intervalStyle();
      transactionTime = execution.call().transactionTime();
      statementTime = execution.call().statementTime();
      bytes = ValueSizes.of(parameters);
    }

    public void noteRead(long tableId, Row row) {
      if (rows != null
          && rows.computeIfAbsent(tableId, _ -> new HashMap<>(2)).putIfAbsent(row.id(), row)
              == null) {
        bytes += ValueSizes.of(Arrays.asList(row.values()));
      }
    }

    public void keep() {
      long allowed = usedBytes.get() < ROOM_BYTES ? MAX_RUN_BYTES : ROOM_BYTES / SLOTS;
      if (bytes > allowed) {
        rows = null;
        bytes = ValueSizes.of(parameters);
      }
      if (bytes <= allowed) {
        Notes replaced = slots.getAndSet(slot, this);
        usedBytes.addAndGet(bytes - (replaced == null ? 0 : replaced.bytes));
      }
    }

    private boolean areOf(RecentRun.Wanted wanted, List<Relation> others) {
      return hash.equals(wanted.hash())
          && zone.equals(wanted.zone())
          && relations.size() == others.size()
          && IntStream.range(0, others.size())
              .allMatch(i ->
                  relations.get(i).id() == others.get(i).id()
                      && relations.get(i).definition().equals(others.get(i).definition()));
    }

    private RecentRun toRun(Services services) {
      return new RecentRun(
          Values.encode(parameters),
          intervalStyle,
          transactionTime,
          statementTime,
          rows == null ? null : tablesOf(rows, services));
    }

    private List<Call.Table> tablesOf(Map<Long, Map<Long, Row>> read, Services services) {
      Map<Long, Call.Table> tables = new HashMap<>();
      for (int i = 0; i < relations.size(); i++) {
        Relation table = relations.get(i);
        Source.Role role = sources.get(i).role();
        if (role == Source.Role.TABLE || role == Source.Role.TARGET) {
          tables.computeIfAbsent(
              table.id(), id -> holding(table, read.getOrDefault(id, Map.of()), services));
        }
      }
      return List.copyOf(tables.values());
    }
  }

  /** As a transaction would send a table that it has made and filled. */
  private static Call.Table holding(Relation table, Map<Long, Row> rows, Services services) {
    // Rows that came from a partner have no ids of their own.
    List<Row> numbered = new ArrayList<>();
    rows.values()
        .forEach(row -> numbered.add(new Row(numbered.size() + 1, 1, false, row.values())));
    byte[] change =
        services
            .tables()
            .encoder((Definition.Table) table.definition())
            .apply(new Change.Rows(numbered));
    StagedPart part =
        new StagedPart(
            services.ids().next(),
            StagedPart.Kind.ALONE,
            0,
            0,
            0,
            change,
            new byte[0],
            rows.size(),
            "insert",
            0,
            null);
    return new Call.Table(table.id(), Call.Table.UNCOMMITTED, 0, 0, List.of(part));
  }
}
