package turntable.engine.write.chain;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import turntable.blob.MemoryStore;
import turntable.catalog.LocalCatalog;
import turntable.catalog.api.Commit;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.IdSource;
import turntable.catalog.api.LockTrace;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.Part;
import turntable.catalog.api.ReadPoint;
import turntable.engine.run.AgainException;
import turntable.engine.run.PlanCache;
import turntable.engine.run.Services;
import turntable.engine.run.StagedViews;
import turntable.engine.standin.StandInA;
import turntable.engine.write.rows.Changes;
import turntable.engine.write.rows.Expectations;
import turntable.engine.write.rows.Layout;
import turntable.engine.write.rows.RowKey;
import turntable.engine.write.rows.Version;
import turntable.kernel.Resources;
import turntable.net.Deadline;
import turntable.net.Network;
import turntable.sql.schema.Definition;
import turntable.sql.schema.StoredObject;
import turntable.sql.type.SqlType;
import turntable.table.Change;
import turntable.table.Row;
import turntable.table.StoredTables;
import turntable.table.Tables;

/** The chain against the real catalog rules, with each commit let through by hand. */
class HeadTest {
  private static final long TABLE = 7;
  private static final Definition.Table DEFINITION =
      new Definition.Table(
          List.of(column(1, "id"), column(2, "v")),
          new Definition.Key("t_pkey", List.of(1)),
          List.of(),
          List.of(),
          3);

  private final Deque<Runnable> onTheirWay = new ArrayDeque<>();
  private final LocalCatalog catalog =
      new LocalCatalog() {
        @Override
        public CompletableFuture<Outcome> commit(
            Commit commit, List<LockTrace> locks, Deadline deadline) {
          CompletableFuture<Outcome> outcome = new CompletableFuture<>();
          onTheirWay.add(() -> outcome.complete(super.commit(commit, locks, deadline).join()));
          return outcome;
        }
      };
  private final Network network = Network.client(new byte[32]);
  private final StoredTables tables =
      new StoredTables(catalog, new MemoryStore(), StoredTables.Settings.defaults(1 << 20));
  private final Services services =
      new Services(
          Engine.A,
          network,
          catalog,
          tables,
          new IdSource(catalog),
          new PlanCache(new StandInA(Resources.serial()), 1),
          new StagedViews(tables, 1),
          null);
  private final Layout layout = new Layout(DEFINITION);
  private final Changes changes = new Changes(tables, TABLE, layout);
  private final long definedAt = createTable();
  private final Head head = newHead();

  private static Definition.TableColumn column(int id, String name) {
    return new Definition.TableColumn(
        id, name, SqlType.INT8, true, null, Definition.Identity.NONE, null);
  }

  private long createTable() {
    Entry entry =
        new Entry(
            new Entry.Name(Entry.Space.RELATION, 0, "t"),
            TABLE,
            Entry.Kind.TABLE,
            0,
            StoredObject.tableBytes(DEFINITION));
    CompletableFuture<Outcome> outcome =
        catalog.commit(
            new Commit(newId(), List.of(), List.of(new EntryChange.Create(entry, Engine.A))),
            Services.catalogDeadline());
    onTheirWay.remove().run();
    return ((Outcome.Committed) outcome.join()).position();
  }

  @AfterEach
  void close() {
    tables.close();
    network.close();
  }

  private CommitId newId() {
    return new CommitId(catalog.totals().position(), services.ids().next());
  }

  private Head newHead() {
    return new Head(services, layout, changes, newest(), () -> {});
  }

  private RowKey key(long id) {
    return layout.key(RowKey.PRIMARY, List.of(id));
  }

  private Version newest() {
    ReadPoint point = catalog.readPoint(new long[] {TABLE}, Services.catalogDeadline()).join();
    return new Version(requireNonNull(point.tables().get(TABLE)).version(), point.position());
  }

  private long committedValue(long id) {
    return (Long) requireNonNull(requireNonNull(key(id).findIn(changes.at(newest()))).values()[1]);
  }

  private Head.Append increment(Head writer, long id) {
    Head.Sight sight = writer.new Sight();
    Row old = sight.find(key(id));
    Row row =
        new Row(
            id,
            services.ids().next(),
            false,
            new Object[] {id, old == null ? 1 : (Long) requireNonNull(old.values()[1]) + 1});
    Expectations expectations = new Expectations();
    expectations.expect(key(id), RowKey.stampOf(old));
    Change change = new Change.Rows(List.of(row));
    return new Head.Append(
        newId(),
        row.stamp(),
        change,
        Map.of(key(id), row),
        expectations,
        sight,
        new LockTrace(TABLE, definedAt, 1, 1, LockTrace.UNCHECKED, false),
        List.of(),
        (base, chain, link) ->
            new Part(
                TABLE,
                Engine.A,
                1,
                1,
                definedAt,
                base,
                chain,
                link,
                expectations.hashes(),
                Long.MAX_VALUE,
                0,
                "update",
                0,
                changes.encode(change)));
  }

  private void deliverAll() {
    while (!onTheirWay.isEmpty()) {
      onTheirWay.remove().run();
    }
  }

  @Test
  void linksBuildOnEachOtherBeforeAnyHasCommitted() {
    List<CompletableFuture<Outcome>> outcomes =
        IntStream.range(0, 5).mapToObj(_ -> head.append(increment(head, 1))).toList();
    deliverAll();
    assertThat(outcomes).allMatch(outcome -> outcome.join() instanceof Outcome.Committed);
    assertThat(committedValue(1)).isEqualTo(5);
  }

  @Test
  void whatWasSeenOfALinkThatFailsIsNeverShown() {
    Head.Append doomed = increment(head, 1);
    var _ = head.append(doomed);
    Head.Append follower = increment(head, 1);
    catalog.resolve(doomed.id(), Services.catalogDeadline()).join();
    deliverAll();
    head.settle();
    assertThatThrownBy(follower.sight()::awaitCommitted).isInstanceOf(AgainException.class);
    assertThatThrownBy(() -> head.append(follower).getNow(null)).isInstanceOf(AgainException.class);
  }

  @Test
  void aLostLinksRowNeverPassesForCommittedWhileItsChainEnds() throws InterruptedException {
    Head.Append doomed = increment(head, 1);
    var _ = head.append(doomed);
    Head.Sight sight = head.new Sight();
    assertThat(head.newest(key(1))).isNotNull();
    catalog.resolve(doomed.id(), Services.catalogDeadline()).join();
    deliverAll();
    Thread ending = new Thread(head::settle);
    // The next chain's id is slow to come, as on a node that lacks processor time.
    synchronized (services.ids()) {
      ending.start();
      while (ending.getState() != Thread.State.BLOCKED && ending.isAlive()) {
        Thread.onSpinWait();
      }
      assertThat(!head.isPending(key(1)) && sight.undisturbed()).as("seems committed").isFalse();
    }
    ending.join();
    assertThat(head.newest(key(1))).isNull();
    assertThat(sight.undisturbed()).isFalse();
  }

  @Test
  void drainingWaitsForALinkWhoseRowsAlreadyShow() throws InterruptedException {
    Head.Append doomed = increment(head, 1);
    catalog.resolve(doomed.id(), Services.catalogDeadline()).join();
    Thread draining = new Thread(head::drain);
    Map<RowKey, @Nullable Row> pausing =
        new HashMap<>(doomed.rows()) {
          @Override
          public void forEach(BiConsumer<? super RowKey, ? super @Nullable Row> action) {
            super.forEach(action);
            assertThat(head.isPending(key(1))).isTrue();
            draining.start();
            while (draining.getState() != Thread.State.WAITING && draining.isAlive()) {
              Thread.onSpinWait();
            }
          }
        };
    var _ =
        Head.appendAll(
            List.of(new Head.Share(head, _ -> true, doomed.change(), pausing, doomed.sealer())),
            parts ->
                catalog.commit(
                    new Commit(doomed.id(), parts, List.of()),
                    List.of(doomed.locks()),
                    Services.catalogDeadline()));
    deliverAll();
    draining.join();
    assertThat(head.newest(key(1))).isNull();
  }

  @Test
  void aCommittedLinkIsNotOverwrittenWhenALaterOneEndsItsChain() {
    AtomicReference<Runnable> meanwhile = new AtomicReference<>(() -> {});
    Head writer = headThatPausesToTakeInALink(() -> meanwhile.getAndSet(() -> {}).run());
    var _ = head.append(increment(head, 2));
    var _ = writer.append(increment(writer, 1));
    var _ = writer.append(increment(writer, 2));
    deliverAll();
    List<Head.Append> begun = new ArrayList<>();
    meanwhile.set(() -> begun.add(increment(writer, 1)));
    writer.settle();
    assertThatThrownBy(() -> writer.append(begun.getFirst()).getNow(null))
        .isInstanceOf(AgainException.class);
    var _ = writer.append(increment(writer, 1));
    deliverAll();
    assertThat(committedValue(1)).isEqualTo(2);
  }

  private Head headThatPausesToTakeInALink(Runnable meanwhile) {
    Tables pausing =
        (Tables)
            Proxy.newProxyInstance(
                Tables.class.getClassLoader(),
                new Class<?>[] {Tables.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("committed")) {
                    meanwhile.run();
                  }
                  return method.invoke(tables, arguments);
                });
    return new Head(services, layout, new Changes(pausing, TABLE, layout), newest(), () -> {});
  }

  @Test
  void aStatementThatReadARowBeforeAnotherWriterChangedItIsNotBasedAfterThatChange() {
    Head.Append early = increment(head, 1);
    Head rival = newHead();
    var _ = rival.append(increment(rival, 1));
    deliverAll();
    head.catchUp(newest());
    assertThatThrownBy(() -> head.append(early).getNow(null)).isInstanceOf(AgainException.class);
  }

  @Test
  void twoWritersOfOneTableLoseNoUpdate() {
    Random random = new Random(1);
    List<Head> writers = List.of(head, newHead());
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    for (int turn = 0; turn < 4_000; turn++) {
      Head writer = writers.get(random.nextInt(2));
      switch (random.nextInt(4)) {
        case 0 -> outcomes.add(writer.append(increment(writer, random.nextInt(3))));
        case 1 -> writer.catchUp(newest());
        case 2 -> writer.settle();
        default ->
            Optional.ofNullable(random.nextInt(20) == 0 ? onTheirWay.pollLast() : onTheirWay.poll())
                .ifPresent(Runnable::run);
      }
    }
    deliverAll();
    long committed =
        outcomes.stream().filter(outcome -> outcome.join() instanceof Outcome.Committed).count();
    assertThat(committed).isBetween(50L, outcomes.size() - 50L);
    assertThat(committedValue(0) + committedValue(1) + committedValue(2)).isEqualTo(committed);
  }

  @Test
  void aStatementThatLostItsLockDoesNotOverwriteTheNextHoldersLink() {
    Head.Append overtaken = increment(head, 1);
    Head.Append alsoOvertaken = increment(head, 1);
    var _ = head.append(increment(head, 1));
    assertThatThrownBy(() -> head.append(overtaken).getNow(null))
        .isInstanceOf(AgainException.class);
    deliverAll();
    head.settle();
    assertThatThrownBy(() -> head.append(alsoOvertaken).getNow(null))
        .isInstanceOf(AgainException.class);
    assertThat(committedValue(1)).isEqualTo(1);
  }
}
