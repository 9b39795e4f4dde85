package turntable.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static turntable.catalog.TestGroup.soon;
import static turntable.net.Transport.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.catalog.api.CatalogStatus.Health;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Member;
import turntable.catalog.api.Origin;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.catalog.protocol.Request;
import turntable.net.Address;
import turntable.net.Credentials;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Network;
import turntable.net.RpcException;
import turntable.net.Transport;

class CatalogNodeTest {
  private static final long TABLE = 7;
  private static final long[] TABLES = {TABLE};

  @TempDir Path root;
  private TestGroup group;
  private CatalogClient client;
  private long unique;
  private long written;

  private void startGroup(int size) throws IOException {
    group = new TestGroup(root, size);
    client = group.client(group.network());
    assertThat(await(client.commit(Commits.createTable(new CommitId(0, ++unique), TABLE), soon())))
        .isInstanceOf(Outcome.Committed.class);
  }

  @AfterEach
  void stopGroup() {
    group.close();
  }

  /** Checks that every earlier write is there, then adds a chain of them one entry at a time. */
  private void write(int count) {
    ReadPoint point = await(client.readPoint(TABLES, soon()));
    TableHead head = point.tables().get(TABLE);
    assertThat(head.version()).isEqualTo(written);
    long chain = ++unique;
    for (int link = 0; link < count; link++) {
      Outcome outcome =
          await(
              client.commit(
                  Commits.write(
                      new CommitId(point.position(), ++unique), Commits.link(head, chain, link, 1)),
                  soon()));
      assertThat(((Outcome.Committed) outcome).versions()).containsExactly(++written);
    }
    assertThat(
            await(client.tableLog(TABLE, 0, point.position() + count, soon())).orElseThrow().tail())
        .hasSize((int) written);
  }

  private Address leader() {
    await(client.readPoint(TABLES, soon()));
    return await(client.status(soon())).leader();
  }

  private void admit(Address added) {
    eventually(() ->
        client
            .administration()
            .addMember(added, soon())
            .handle((_, failure) -> failure == null)
            .join());
    group.awaitReady(added);
  }

  private static void eventually(BooleanSupplier condition) {
    for (Deadline deadline = soon(); !condition.getAsBoolean(); LockSupport.parkNanos(5_000_000)) {
      assertThat(deadline.passed()).isFalse();
    }
  }

  /** Its first call to each member fails late, as when the command gets no processor to dial. */
  private record Starved(Transport network, Set<Address> dialled) implements Transport {
    @Override
    public <Q, R> CompletableFuture<R> call(
        Address to, Method<Q, R> method, Q request, Deadline deadline) {
      return request instanceof Request.Describe && dialled.add(to)
          ? CompletableFuture.supplyAsync(
              () -> {
                throw new RpcException(RpcException.Reason.NOT_SENT, "connection timed out");
              },
              CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS))
          : network.call(to, method, request, deadline);
    }

    @Override
    public <Q> void send(Address to, Method<Q, ?> method, Q request) {
      network.send(to, method, request);
    }

    @Override
    public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
      network.serve(method, handler);
    }
  }

  @Test
  void aMemberIsNotDownBecauseTheAskerWasSlowToConnect() throws IOException {
    startGroup(3);
    eventually(() -> await(client.status(soon())).with(Health.UP).size() == 3);
    Set<Address> dialled = ConcurrentHashMap.newKeySet();
    CatalogClient starved = group.client(new Starved(group.network(), dialled));
    assertThat(await(starved.status(soon())).with(Health.DOWN)).isEmpty();

    dialled.remove(leader());
    assertThat(await(starved.status(soon())).with(Health.DOWN)).isEmpty();
  }

  @Test
  void aPipelinedChainStaysInOrderThroughTheLeadersDeath() throws IOException {
    startGroup(3);
    Address leader = leader();
    TableHead head = await(client.allTables(soon())).tables().get(TABLE);
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    for (int link = 0; link < 20_000; link++) {
      outcomes.add(
          client.commit(
              Commits.write(new CommitId(1, ++unique), Commits.link(head, 9, link, 1)), soon()));
      if (link == 10_000) {
        group.stop(leader);
      }
    }
    for (CompletableFuture<Outcome> outcome : outcomes) {
      assertThat(((Outcome.Committed) await(outcome)).versions()).containsExactly(++written);
    }
    write(1);
  }

  @Test
  void aChainThatManyThreadsExtendStaysInOrder() throws IOException {
    startGroup(3);
    TableHead head = await(client.allTables(soon())).tables().get(TABLE);
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    try (Network loops = new Network(null, new Credentials(new byte[32], null), 4)) {
      List<CompletableFuture<Void>> submitted = new ArrayList<>();
      for (int i = 0; i < 10_000; i++) {
        submitted.add(
            CompletableFuture.runAsync(
                () -> {
                  synchronized (outcomes) {
                    outcomes.add(
                        client.commit(
                            Commits.write(
                                new CommitId(1, ++unique),
                                Commits.link(head, 9, outcomes.size(), 1)),
                            soon()));
                  }
                },
                loops.loops()));
      }
      submitted.forEach(CompletableFuture::join);
      for (CompletableFuture<Outcome> outcome : outcomes) {
        assertThat(((Outcome.Committed) await(outcome)).versions()).containsExactly(++written);
      }
    }
  }

  @Test
  void membersReturnOneAtATimeWithIntactEmptyAndDamagedDisks() throws IOException {
    startGroup(3);
    for (int round = 0; round < 3; round++) {
      write(100);
      Address victim = leader();
      group.stop(victim);
      write(100);
      if (round == 1) {
        group.wipe(victim);
      }
      if (round == 2) {
        Files.write(group.files(victim, "snapshot-").getLast(), new byte[100]);
      }
      group.start(victim);
      group.awaitReady(victim);
    }
    write(1);
  }

  @Test
  void aCleanStopLeavesNoLongLogToReplay() throws IOException {
    startGroup(1);
    Address only = group.members.getFirst();
    TableHead head = await(client.allTables(soon())).tables().get(TABLE);
    await(
        client.commit(
            Commits.write(
                new CommitId(1, ++unique), Commits.part(head, 2).withChange(new byte[200_000])),
            soon()));
    written++;
    assertThat(group.files(only, "snapshot-")).isEmpty();
    group.stop(only);
    assertThat(group.files(only, "snapshot-")).hasSize(1);
    group.start(only);
    write(1);
  }

  @Test
  void aRestartOfAllWaitsForAll() throws IOException {
    startGroup(3);
    write(100);
    group.members.forEach(group::stop);
    group.start(group.members.get(0));
    group.start(group.members.get(1));
    assertThatThrownBy(
            () -> await(client.readPoint(TABLES, Deadline.after(Duration.ofMillis(700)))))
        .isInstanceOf(RpcException.class);
    group.start(group.members.get(2));
    write(1);
  }

  @Test
  void anOperatorCanGoOnWithoutAMember() throws IOException {
    startGroup(3);
    Address absent = leader();
    write(10);
    group.members.forEach(group::stop);
    for (Address member : group.members) {
      if (!member.equals(absent)) {
        group.start(member);
      }
    }
    eventually(() -> await(client.status(soon())).with(Health.SUSPECT).size() == 2);
    assertThatThrownBy(() -> await(client.administration().recoverWithout(List.of(), soon())))
        .hasMessageContaining(absent.toString());
    await(client.administration().recoverWithout(List.of(absent), soon()));
    write(1);
  }

  @Test
  void losingMostDisksNeedsAnOperator() throws IOException {
    startGroup(3);
    Address survivor = leader();
    write(10);
    List<Address> lost = group.members.stream().filter(member -> !member.equals(survivor)).toList();
    lost.forEach(group::stop);
    for (Address member : lost) {
      group.wipe(member);
      group.start(member);
    }
    assertThatThrownBy(
            () -> await(client.readPoint(TABLES, Deadline.after(Duration.ofMillis(700)))))
        .isInstanceOf(RpcException.class);
    eventually(() -> await(client.status(soon())).with(Health.LOST_DISK).equals(lost));
    await(client.administration().recoverWithout(List.of(), soon()));
    write(1);
  }

  @Test
  void aGroupGrowsFromOneAndOutlivesItsFounder() throws IOException {
    startGroup(1);
    Address founder = group.members.getFirst();
    for (int i = 0; i < 3; i++) {
      write(30);
      Address added = group.freeAddress();
      assertThatThrownBy(() -> await(client.administration().addMember(added, soon())))
          .hasMessageContaining("start it first");
      group.members.add(added);
      group.start(added);
      admit(added);
    }
    eventually(() ->
        client
            .administration()
            .removeMember(founder, soon())
            .handle((_, failure) -> failure == null)
            .join());
    group.stop(founder);
    write(1);
    assertThat(await(client.status(soon())).with(Health.UP)).hasSize(3).doesNotContain(founder);
  }

  @Test
  void aNodeThatOnlySendsHeartbeatsOutlivesTheMembersThatItKnew() throws IOException {
    startGroup(1);
    Address founder = group.members.getFirst();
    Network network = group.network();
    CatalogClient blob = group.client(network);
    blob.join(new Member("blob", Member.Role.BLOB, network.address(), "z", 1), () -> 5);
    for (int i = 0; i < 2; i++) {
      Address added = group.freeAddress();
      group.members.add(added);
      group.start(added);
      Member member = new Member("catalog-" + i, Member.Role.CATALOG, added, "z", 1);
      group.client(group.network()).join(member, () -> Long.MAX_VALUE);
      admit(added);
      eventually(() -> blob.fleet().members().contains(member));
    }
    eventually(() -> await(client.status(soon())).with(Health.UP).size() == 3);
    group.stop(founder);
    Member later = new Member("later", Member.Role.BLOB, group.network().address(), "z", 1);
    group.client(group.network()).join(later, () -> 5);
    eventually(() -> blob.fleet().members().contains(later));
  }

  @Test
  void aLoneMemberRestartsButRefusesADamagedOrEmptyDisk() throws IOException {
    startGroup(1);
    Address only = group.members.getFirst();
    write(100);
    group.stop(only);
    assertThatThrownBy(
            () -> CatalogNode.create(group.directory(only), group.members, Origin.UNKNOWN))
        .hasMessageContaining("already holds");
    group.start(only);
    write(100);
    group.stop(only);
    Files.write(group.files(only, "snapshot-").getLast(), new byte[100]);
    assertThatThrownBy(() -> group.start(only)).hasMessageContaining("is damaged");
    group.wipe(only);
    assertThatThrownBy(() -> group.start(only)).hasMessageContaining("holds no catalog");
  }

  @Test
  void theFleetSurvivesANewLeaderAndDropsADeadNode() throws IOException {
    startGroup(3);
    write(10);
    Network network = group.network();
    Member engine = new Member("engine", Member.Role.ENGINE_A, network.address(), "z", 1);
    group.client(network).join(engine, () -> 5);
    eventually(() -> client.fleet().members().contains(engine));
    long version = client.fleet().version();
    group.stop(leader());
    eventually(() -> client.fleet().version() != version);
    assertThat(client.fleet().members()).containsExactly(engine);
    eventually(() -> await(client.advanceHorizon(9, soon())) == 5);
    network.close();
    eventually(() -> client.fleet().members().isEmpty());
  }
}
