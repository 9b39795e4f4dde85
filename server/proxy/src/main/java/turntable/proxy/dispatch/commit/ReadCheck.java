package turntable.proxy.dispatch.commit;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.Member;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.engineapi.Call;
import turntable.engineapi.ChangedRow;
import turntable.engineapi.RegionIndex;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.engineapi.RowRegion;
import turntable.engineapi.Values;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.net.EagerThreads;
import turntable.proxy.dispatch.fleet.Exchange;
import turntable.proxy.dispatch.fleet.Links;
import turntable.proxy.dispatch.fleet.StreamedResult;
import turntable.proxy.dispatch.lock.LockOwner;
import turntable.proxy.dispatch.readset.ReadSet;
import turntable.proxy.dispatch.readset.TableReads;
import turntable.proxy.dispatch.result.Result;
import turntable.proxy.dispatch.retry.Cancellation;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.dispatch.staged.StagedTable;
import turntable.sql.schema.Definition;

/**
 * Shows that what a SERIALIZABLE transaction has read is still so when it commits.
 *
 * <p>The log knows only hashes of recently written keys, so it rejects whatever it cannot vouch
 * for. An engine then compares the rows that were really written with what was read, and the log
 * has only the moment since left to check.
 */
public final class ReadCheck {
  /** After so many rejections in a row, the tables at fault are given a quiet moment. */
  private static final int QUICK_ATTEMPTS = 3;

  /** Of all tables together, since the log checks them while other commits wait. */
  private static final int MAX_KEYS = 10_000;

  private final Links links;
  private final LockOwner owner;
  private final RetryBudget budget;
  private final SortedMap<Long, Checked> tables = new TreeMap<>();
  private final Set<Long> busy = new HashSet<>();
  private int rejections;

  /** The reads hold through this state. With {@code keys}, they have no other rows. */
  private record Checked(TableReads reads, long position, long version, long @Nullable [] keys) {}

  public ReadCheck(Links links, LockOwner owner, ReadSet reads, RetryBudget budget) {
    this.links = links;
    this.owner = owner;
    this.budget = budget;
    int room = MAX_KEYS;
    for (Map.Entry<Long, TableReads> each : reads.tables().entrySet()) {
      TableReads table = each.getValue();
      long[] keys = keysOf(each.getKey(), table, room);
      room -= keys == null ? 0 : keys.length;
      tables.put(each.getKey(), new Checked(table, table.position(), table.version(), keys));
    }
  }

  /** A commit that changes the primary key lists no keys, so the log rejects any older ones. */
  private long @Nullable [] keysOf(long tableId, TableReads reads, int most) {
    Entries entries = links.mirror().current();
    Item item = entries.byId(tableId);
    if (item == null
        || !(entries.asRelation(item).definition() instanceof Definition.Table table)) {
      return null;
    }
    Set<Long> keys = new TreeSet<>();
    for (RowRegion region : reads.under(table)) {
      long[] more = region.keyHashes(table, most - keys.size());
      if (more == null) {
        return null;
      }
      LongStream.of(more).forEach(keys::add);
    }
    return keys.stream().mapToLong(Long::longValue).toArray();
  }

  /** Throws 40001 if any read has been overwritten by now. */
  public void requireUnchanged() {
    catchUp(_ -> true);
  }

  /** Has a commit submitted with its conditions. If it is rejected for them, it may go on. */
  Outcome submit(Function<List<EntryChange>, Outcome> commit) {
    while (true) {
      catchUp(table ->
          rejections > 0 || table.keys() == null || table.version() == Call.Table.AT_POSITION);
      List<EntryChange> conditions = new ArrayList<>();
      tables.forEach((id, table) ->
          conditions.add(new EntryChange.RequireUnwritten(id, table.version(), table.keys())));
      Outcome outcome = commit.apply(conditions);
      if (!(outcome instanceof Outcome.Rejected rejected)
          || rejected.reason() != Outcome.Reason.READS) {
        return outcome;
      }
      busy.add(rejected.subject());
      if (++rejections % QUICK_ATTEMPTS == 0) {
        return outcome;
      }
    }
  }

  /**
   * Before the seals. Harmless writes could otherwise overtake the commit for ever. Gates are taken
   * in the order of the tables, as seals take them.
   */
  void quietenBusyTables(List<StagedTable> written) {
    if (busy.isEmpty()) {
      return;
    }
    owner.release(owner.nextStep());
    long[] ids =
        Stream.concat(busy.stream(), written.stream().map(StagedTable::id))
            .mapToLong(Long::longValue)
            .distinct()
            .sorted()
            .toArray();
    ReadPoint point = links.readPoint(ids, budget);
    for (long id : ids) {
      TableHead head = point.tables().get(id);
      Definition.Table table = links.definitionAt(point, id);
      Member writer = head == null ? null : links.nodes().writer(head.route().engine(), id);
      if (head != null && table != null && writer != null) {
        Request.Target target = new Request.Target(head, point.position());
        owner.ask(writer, new Request.TakeGate(target, table, busy.contains(id)), budget);
      }
    }
  }

  private void catchUp(Predicate<Checked> which) {
    SortedMap<Long, Checked> left = new TreeMap<>(tables);
    left.values().removeIf(which.negate());
    while (!left.isEmpty()) {
      ReadPoint point =
          links.readPoint(left.keySet().stream().mapToLong(Long::longValue).toArray(), budget);
      Map<Long, BooleanSupplier> answers = new LinkedHashMap<>();
      left.forEach((id, table) -> answers.put(id, ask(id, table, point)));
      answers.forEach((id, answer) -> {
        if (answer.getAsBoolean()) {
          Checked table = Objects.requireNonNull(left.remove(id));
          long version = Objects.requireNonNull(point.tables().get(id)).version();
          tables.put(id, new Checked(table.reads(), point.position(), version, table.keys()));
        }
      });
      if (!left.isEmpty()) {
        budget.backOff("what the transaction has read could not be checked in time");
      }
    }
  }

  /**
   * The result waits, and is true if the reads hold at the point, or false if nobody could tell.
   */
  private BooleanSupplier ask(long id, Checked table, ReadPoint point) {
    TableHead head = point.tables().get(id);
    if (head == null) {
      throw Request.CheckReads.conflict();
    }
    if (head.version() == table.version()) {
      return () -> true;
    }
    Definition.Table definition = links.definitionAt(point, id);
    Member node = links.nodes().writerOnEitherEngine(head);
    if (definition == null || node == null) {
      return () -> false;
    }
    Map<Boolean, List<RowRegion>> regions =
        table.reads().under(definition).stream()
            .collect(Collectors.partitioningBy(region -> region.conditions().isEmpty()));
    List<RowRegion> conditional = Objects.requireNonNull(regions.get(false));
    List<RowRegion> all = new ArrayList<>(conditional);
    all.addAll(regions.get(true));
    Request.CheckReads request =
        new Request.CheckReads(
            new Request.Target(head, point.position()),
            definition,
            table.position(),
            table.version(),
            RowRegion.encode(all),
            conditional.size());
    Exchange exchange = owner.send(node, links.newId(), request, budget);
    return () -> {
      exchange.discountTimeSoFar();
      Reply reply = LockOwner.answer(exchange, budget);
      if (reply instanceof Reply.Rows doubtful) {
        testAll(
            exchange, doubtful, new RegionIndex(definition, conditional), head.route().engine());
      } else if (reply instanceof Reply.Done && rejections == 0) {
        budget.forgiveWork();
      }
      return reply instanceof Reply.Rows || reply instanceof Reply.Done;
    };
  }

  /** Tests the changes that the engine could not judge. */
  private void testAll(Exchange exchange, Reply.Rows first, RegionIndex reads, Engine engine) {
    if (!first.more()) {
      test(first.dataRows(), reads);
      return;
    }
    try (Result all = new StreamedResult(exchange, first, new Cancellation(), engine, () -> {})) {
      for (Result.Chunk chunk = all.next(); chunk != null; chunk = all.next()) {
        test(chunk.dataRows(), reads);
      }
    }
  }

  private void test(byte[] rows, RegionIndex reads) {
    long start = System.nanoTime();
    for (@Nullable Object[] fields : Values.decodeRows(rows)) {
      EagerThreads.giveWayIfDue();
      budget.checkCancelled();
      ChangedRow row = ChangedRow.of(fields);
      if (reads.tellApart(row.before(), row.after())) {
        throw Request.CheckReads.conflict();
      }
    }
    // The first check is work, however long. Later ones chase other writers, and may never catch
    // up.
    if (rejections == 0) {
      budget.forgiveWork();
      budget.noteWork(System.nanoTime() - start);
    } else {
      budget.requireTime();
    }
  }
}
