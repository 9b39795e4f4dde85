package turntable.bench.work;

import java.time.Duration;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import turntable.bench.data.Field;
import turntable.bench.data.Layout;
import turntable.bench.data.LedgerTable;
import turntable.blob.MemoryStore;
import turntable.catalog.LocalCatalog;
import turntable.catalog.api.Commit;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.Part;
import turntable.catalog.api.TableHead;
import turntable.kernel.vector.Batches;
import turntable.net.Deadline;
import turntable.sql.bind.Binder;
import turntable.sql.parse.Parser;
import turntable.sql.plan.BoundStatement;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Relation;
import turntable.sql.schema.StoredObject;
import turntable.sql.syntax.Statement;
import turntable.sql.type.SqlType;
import turntable.table.Change;
import turntable.table.ChangeWriter;
import turntable.table.Row;
import turntable.table.Snapshot;
import turntable.table.StoredTables;
import turntable.table.Tables;
import turntable.table.upkeep.TailFlusher;

/**
 * Ledgerline's tables in this process: the real table format, over a catalog and a store in memory.
 */
final class StoredLedger implements Namespace, AutoCloseable {
  private static final int FULL_SIZE_TABLES = 40_000;

  private final LocalCatalog catalog = new LocalCatalog();
  private final AtomicLong blobReads = new AtomicLong();
  private final MemoryStore blobs =
      new MemoryStore() {
        @Override
        public byte[] get(String name, int[] offsets, int[] lengths) {
          blobReads.incrementAndGet();
          return super.get(name, offsets, lengths);
        }
      };
  private final Map<Layout, Definition.Table> definitions = new HashMap<>();
  private final Map<String, LedgerTable> byName = new HashMap<>();
  private final StoredTables tables;
  private final TailFlusher flusher;
  private final long[] versions;
  private long position;
  private long serial;

  StoredLedger(List<LedgerTable> all, long cacheBytes) {
    versions = new long[all.size() + 1];
    flusher =
        new TailFlusher(
            catalog, blobs, TailFlusher.DEFAULT_TOTAL_BYTES * all.size() / FULL_SIZE_TABLES);
    try (StoredTables loader =
        new StoredTables(catalog, blobs, StoredTables.Settings.defaults(1 << 20))) {
      all.forEach(table -> load(loader, table));
    }
    tables = new StoredTables(catalog, blobs, StoredTables.Settings.defaults(cacheBytes));
  }

  private void load(Tables loader, LedgerTable table) {
    byName.put(table.name(), table);
    Definition.Table definition = definitions.computeIfAbsent(table.layout(), this::define);
    Entry entry =
        new Entry(
            new Entry.Name(Entry.Space.RELATION, 0, table.name()),
            table.number(),
            Entry.Kind.TABLE,
            0,
            StoredObject.tableBytes(definition));
    submit(List.of(), List.of(new EntryChange.Create(entry, Engine.A)));
    List<SqlType> types =
        Stream.concat(
                definition.columns().stream().map(Definition.TableColumn::type),
                Stream.of(SqlType.INT8, SqlType.INT8))
            .toList();
    try (ChangeWriter writer = loader.writer(table.number(), position, definition)) {
      LongStream.rangeClosed(1, table.rows())
          .mapToObj(id -> fields(table, id))
          .gather(Gatherers.windowFixed(Batches.ROWS))
          .forEach(rows -> writer.add(Batches.of(types, rows), false));
      commit(loader, table, writer.finish());
    }
  }

  private Definition.Table define(Layout layout) {
    String nulls =
        layout.fields().stream()
            .map(field -> "NULL::" + layout.type(field))
            .collect(Collectors.joining(", "));
    var types = bind("SELECT " + nulls + ", 0::bigint, 0, 0", List.of()).results();
    List<String> names = layout.columnNames();
    return new Definition.Table(
        IntStream.range(0, names.size())
            .mapToObj(i ->
                new Definition.TableColumn(
                    i + 1,
                    names.get(i),
                    types.get(i).type(),
                    i == 0,
                    null,
                    Definition.Identity.NONE,
                    null))
            .toList(),
        new Definition.Key("pkey", List.of(1)),
        List.of(),
        List.of(),
        names.size() + 1);
  }

  /** A row's columns, then its id and stamp. */
  private static Object[] fields(LedgerTable table, long id) {
    List<Object> values = new ArrayList<>();
    for (Field field : table.layout().fields()) {
      values.add(
          switch (table.value(field, id)) {
            case OffsetDateTime time -> time.toEpochSecond() * 1_000_000;
            case LocalDate date -> date.toEpochDay();
            case null -> null;
            case Object other -> other;
          });
    }
    Collections.addAll(values, table.openingBalance(id), 0L, 0L, id, 1L);
    return values.toArray();
  }

  BoundStatement bind(String sql, List<SqlType> parameters) {
    return Binder.bind((Statement.Plannable) Parser.parseStatement(sql), this, parameters);
  }

  Snapshot latest(LedgerTable table) {
    return tables.at(
        table.number(), versions[table.number()], position, definitions.get(table.layout()));
  }

  /** The change that credits, inserts or deletes a row. */
  Change change(LedgerTable table, long id, boolean deletes) {
    Row old = latest(table).find(List.of(id));
    Object[] values =
        old == null
            ? Arrays.copyOf(fields(table, id), table.layout().columnNames().size())
            : old.values().clone();
    values[values.length - 3] = (Long) values[values.length - 3] + 1;
    return new Change.Rows(List.of(new Row(id, ++serial, deletes, values)));
  }

  void commit(LedgerTable table, Change change) {
    commit(tables, table, change);
  }

  private void commit(Tables node, LedgerTable table, Change change) {
    Definition.Table definition = definitions.get(table.layout());
    TableHead head =
        catalog
            .readPoint(new long[] {table.number()}, soon())
            .join()
            .tables()
            .get((long) table.number());
    long epoch = head.route().epoch();
    long oldestFile =
        change instanceof Change.Files files ? files.oldestFilePosition() : Long.MAX_VALUE;
    Part part =
        new Part(
            table.number(),
            Engine.A,
            epoch,
            epoch,
            head.definedAt(),
            head.version(),
            0,
            0,
            null,
            oldestFile,
            0,
            "write",
            0,
            node.encode(change, definition));
    versions[table.number()] = submit(List.of(part), List.of()).versions()[0];
    node.committed(table.number(), versions[table.number()], position, change, definition);
  }

  private Outcome.Committed submit(List<Part> parts, List<EntryChange> changes) {
    var committed =
        (Outcome.Committed)
            catalog
                .commit(new Commit(new CommitId(position, ++serial), parts, changes), soon())
                .join();
    position = committed.position();
    return committed;
  }

  /** Does what the controller does every few seconds. */
  int flushTails() {
    return flusher.flushLargest();
  }

  long blobReads() {
    return blobReads.get();
  }

  private static Deadline soon() {
    return Deadline.after(Duration.ofSeconds(10));
  }

  @Override
  public Relation find(String schema, String name) {
    LedgerTable table = byName.get(name);
    return table == null
        ? null
        : new Relation(table.number(), schema, name, definitions.get(table.layout()));
  }

  @Override
  public List<String> searchPath() {
    return List.of("public");
  }

  @Override
  public void close() {
    flusher.close();
    tables.close();
  }
}
