package turntable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import turntable.blob.MemoryStore;
import turntable.catalog.LocalCatalog;
import turntable.catalog.api.Commit;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.IdSource;
import turntable.catalog.api.Member;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.TableLog;
import turntable.engine.run.PlanCache;
import turntable.engine.run.Services;
import turntable.engine.run.StagedViews;
import turntable.engine.standin.StandInA;
import turntable.kernel.Resources;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Network;
import turntable.sql.schema.Definition;
import turntable.sql.schema.StoredObject;
import turntable.sql.type.SqlType;
import turntable.table.StoredTables;

class LoadingAheadTest {
  private static final List<Long> TABLES = LongStream.range(100, 200).boxed().toList();
  private static final Definition.Table DEFINITION =
      new Definition.Table(
          List.of(
              new Definition.TableColumn(
                  1, "id", SqlType.INT8, true, null, Definition.Identity.NONE, null)),
          new Definition.Key("t_pkey", List.of(1)),
          List.of(),
          List.of(),
          2);

  private final BlockingQueue<Long> fetched = new LinkedBlockingQueue<>();
  private final List<Node> nodes = new ArrayList<>();
  private volatile long dropped;
  private final LocalCatalog catalog =
      new LocalCatalog() {
        @Override
        public CompletableFuture<Optional<TableLog>> tableLog(
            long tableId, long afterVersion, long minPosition, Deadline deadline) {
          fetched.add(tableId);
          return tableId == dropped
              ? CompletableFuture.completedFuture(Optional.empty())
              : super.tableLog(tableId, afterVersion, minPosition, deadline);
        }
      };

  private final class Node {
    final Network network = Network.listen(new Address("127.0.0.1", 0), new byte[32]);
    final StoredTables tables =
        new StoredTables(catalog, new MemoryStore(), StoredTables.Settings.defaults(16 << 20));
    final Member self;
    final Deputies deputies;

    Node(String name, String zone) {
      self = new Member(name, Member.Role.ENGINE_A, network.address(), zone, 1);
      Services services =
          new Services(
              Engine.A,
              network,
              catalog,
              tables,
              new IdSource(catalog),
              new PlanCache(new StandInA(Resources.serial()), 1),
              new StagedViews(tables, 1),
              null);
      Inheritance.serve(services, self);
      deputies = new Deputies(services, self);
      nodes.add(this);
    }

    Node join() {
      catalog.join(self, () -> Long.MAX_VALUE);
      return this;
    }

    List<Long> own() {
      return TABLES.stream()
          .filter(id -> self.equals(catalog.fleet().writer(Engine.A, id)))
          .toList();
    }

    void read(long table) {
      var _ = tables.at(table, 0, catalog.totals().position(), DEFINITION);
    }

    void inherit() {
      fetched.clear();
      new Inheritance(network, catalog, tables, self).load();
    }
  }

  @BeforeEach
  void createTables() {
    byte[] stored = StoredObject.tableBytes(DEFINITION);
    for (long id : TABLES) {
      Entry.Name name = new Entry.Name(Entry.Space.RELATION, 0, "t" + id);
      Commit commit =
          new Commit(
              new CommitId(catalog.totals().position(), id),
              List.of(),
              List.of(
                  new EntryChange.Create(
                      new Entry(name, id, Entry.Kind.TABLE, 0, stored), Engine.A)));
      assertThat(catalog.commit(commit, Services.catalogDeadline()).join())
          .isInstanceOf(Outcome.Committed.class);
    }
  }

  @AfterEach
  void close() {
    for (Node node : nodes) {
      node.deputies.close();
      node.tables.close();
      node.network.close();
    }
  }

  @Test
  void aNewNodeLoadsJustItsShareAndThenAsksForNothing() {
    List.of(new Node("first", "x").join(), new Node("second", "x").join())
        .forEach(node -> node.own().forEach(node::read));
    Node heir = new Node("third", "x");
    heir.inherit();
    assertThat(fetched).isNotEmpty().containsExactlyInAnyOrderElementsOf(heir.join().own());
    fetched.clear();
    heir.own().forEach(heir::read);
    assertThat(fetched).isEmpty();
  }

  @Test
  void aSuccessorLoadsWhatItsPredecessorUsedDespiteADeadPeerAndADroppedTable() {
    new Node("dead", "x").join().network.close();
    List<Long> used = TABLES.subList(0, 50);
    used.forEach(new Node("old", "x").join()::read);
    dropped = used.getFirst();
    new Node("old", "x").inherit();
    assertThat(fetched).containsExactlyInAnyOrderElementsOf(used);
  }

  @Test
  @Timeout(60)
  void onlyABusyTableIsLoadedInAnotherZone() throws InterruptedException {
    Node writer = new Node("writer", "x").join();
    new Node("neighbour", "x").join().network.close();
    new Node("deputy", "y").join();
    writer.own().forEach(writer::read);
    long busy = writer.own().getLast();
    fetched.clear();
    Long loaded = null;
    while (loaded == null) {
      for (int i = 0; i < 100; i++) {
        writer.read(busy);
      }
      writer.deputies.advise();
      loaded = fetched.poll(1, TimeUnit.SECONDS);
    }
    assertThat(loaded).isEqualTo(busy);
  }
}
