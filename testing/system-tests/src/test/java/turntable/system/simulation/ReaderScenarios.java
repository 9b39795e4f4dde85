package turntable.system.simulation;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import turntable.catalog.api.Member.Role;

/** Readers keep their table locks in their proxies, and another wants the table to itself. */
public final class ReaderScenarios {
  private static final String READ = "SELECT n FROM t";
  private static final String CHANGE = "BEGIN; LOCK t; UPDATE t SET n = n + 1";
  private static final long SILENCE_AND_SOME_NANOS = 1_500_000_000;

  private final Testbed bed;
  private final Client reader;
  private final Client locker;

  private ReaderScenarios(Testbed bed) {
    this.bed = bed;
    reader = bed.client(1);
    locker = bed.client(2);
    Scenarios.createCounter(locker, "t");
    Scenarios.createCounter(locker, "u");
  }

  public static void main(String[] arguments) {
    play(arguments, "a flip", ReaderScenarios::waitThroughFlip);
    play(arguments, "a locker who gives up", ReaderScenarios::giveUp);
    play(arguments, "a lone read", ReaderScenarios::readAlone);
    play(arguments, "a late read point", ReaderScenarios::overtakeReadPoint);
    play(arguments, "a reader who leaves meanwhile", ReaderScenarios::leaveDuringPassing);
    play(arguments, "a silent reader reads", it -> it.passSilentReader("; COMMIT", READ));
    play(arguments, "a silent reader commits", it -> it.passSilentReader("; COMMIT", "COMMIT"));
    play(arguments, "it commits beside the locker", it -> it.passSilentReader("", "COMMIT"));
    play(
        arguments,
        "it commits after a rollback",
        it -> it.passSilentReader("; ROLLBACK", "COMMIT"));
    play(arguments, "many tables and a frozen proxy", ReaderScenarios::lockMany);
    play(arguments, "a dead reader", ReaderScenarios::passDeadReader);
    play(arguments, "a dead locker", it -> it.passLocker(Box::kill));
    play(arguments, "a frozen locker", ReaderScenarios::passFrozenLocker);
    play(arguments, "a forced flip", ReaderScenarios::commitAfterForce);
    play(arguments, "no writer to pass it to", ReaderScenarios::lockDuringOutage);
    play(arguments, "a new proxy and a crash", ReaderScenarios::crashAfterReadAtNewProxy);
  }

  private static void play(
      String[] arguments, String name, Function<ReaderScenarios, String> scenario) {
    Scenarios.play(arguments, name, bed -> scenario.apply(new ReaderScenarios(bed)));
  }

  private CompletableFuture<String> start(Client client, String sql) {
    return bed.meanwhile(() -> {
      Client.Answer answer = client.run(sql);
      return answer.rows().isEmpty() ? "done" : answer.number();
    });
  }

  private String soon(CompletableFuture<String> answer) {
    bed.pause(300);
    return answer.getNow("waits");
  }

  private String timed(Client client, String sql) {
    long start = bed.world().now();
    String answer = start(client, sql).join();
    return answer + (bed.world().now() - start < SILENCE_AND_SOME_NANOS ? " in time" : " late");
  }

  private void beginReading() {
    reader.run("BEGIN");
    reader.run(READ);
  }

  private Box boxOf(Client client) {
    return bed.cluster().boxes.stream()
        .filter(box -> box.address.equals(client.proxy.address))
        .findFirst()
        .orElseThrow();
  }

  /** Whether a read in a transaction asks no engine, and so finds no mark. */
  private String leavesNoMark() {
    reader.runInBlock(READ);
    bed.pause(1_500);
    bed.delayToAll(reader.proxy.address, Role.ENGINE_A, 50);
    long start = bed.world().now();
    reader.runInBlock(READ);
    return bed.world().now() - start < 50_000_000 ? "no mark is left" : "a mark is left";
  }

  private String waitThroughFlip() {
    beginReading();
    CompletableFuture<String> change = start(locker, CHANGE);
    String before = soon(change);
    bed.client(2).run("ALTER TABLE t SET ENGINE b");
    String after = soon(change);
    reader.run("UPDATE u SET n = 1; COMMIT");
    return String.join(", ", before, after, soon(change));
  }

  private String giveUp() {
    beginReading();
    String refusal = start(locker, "BEGIN; LOCK t NOWAIT").join();
    reader.run("UPDATE u SET n = 1; COMMIT");
    return refusal + ", " + leavesNoMark();
  }

  private String readAlone() {
    reader.run(READ);
    locker.run(CHANGE);
    CompletableFuture<String> read = start(reader, READ);
    String before = soon(read);
    locker.run("COMMIT");
    return String.join(", ", before, soon(read), leavesNoMark());
  }

  /** The locker comes and goes while the reader's read point is on its way back. */
  private String overtakeReadPoint() {
    reader.run(READ);
    reader.run("BEGIN");
    bed.cluster().members.keySet().forEach(box -> bed.delay(box.address, bed.proxy(1), 80));
    CompletableFuture<String> first = start(reader, READ);
    bed.pause(10);
    locker.run(CHANGE + "; COMMIT");
    return first.join().equals(start(reader, READ).join()) ? "reads agree" : "reads differ";
  }

  /** Its lock reaches the writer after its transaction has ended. */
  private String leaveDuringPassing() {
    beginReading();
    bed.delayToAll(bed.proxy(1), Role.ENGINE_A, 50);
    CompletableFuture<String> lock = start(locker, "BEGIN; LOCK t NOWAIT");
    bed.pause(30);
    reader.run("COMMIT");
    return soon(lock);
  }

  /** The reader hears of nothing, so only the catalog can stop it. */
  private String passSilentReader(String ending, String then) {
    beginReading();
    reader.run("UPDATE u SET n = 1");
    bed.cluster().wires.cut(bed.proxy(2), bed.proxy(1));
    String locked = timed(locker, CHANGE + ending);
    return locked + ", " + start(reader, then).join();
  }

  private String lockMany() {
    IntStream.range(0, 5).forEach(i -> Scenarios.createCounter(locker, "t" + i));
    reader.proxy.process.freeze();
    return timed(locker, "BEGIN; LOCK t0, t1, t2, t3, t4");
  }

  private String passDeadReader() {
    beginReading();
    boxOf(reader).kill();
    return soon(start(locker, CHANGE));
  }

  private String passLocker(Consumer<Box> fault) {
    locker.run(CHANGE);
    fault.accept(boxOf(locker));
    return timed(reader, READ) + ", " + leavesNoMark();
  }

  private String passFrozenLocker() {
    String read = passLocker(box -> box.process().freeze());
    locker.proxy.process.thaw();
    return read + ", " + start(locker, "COMMIT").join();
  }

  private String commitAfterForce() {
    beginReading();
    reader.run("UPDATE u SET n = 1");
    locker.run("ALTER TABLE t SET ENGINE b FORCE");
    return start(reader, "COMMIT").join();
  }

  private Stream<Box> engineA() {
    return bed.cluster().boxes.stream().filter(box -> box.role == Role.ENGINE_A);
  }

  private String lockDuringOutage() {
    beginReading();
    engineA().forEach(Box::kill);
    bed.pause(3_000);
    CompletableFuture<String> lock = start(locker, "BEGIN; LOCK t NOWAIT");
    bed.pause(300);
    engineA().forEach(Box::startIfDown);
    return lock.join();
  }

  private String crashAfterReadAtNewProxy() {
    Box box = boxOf(reader);
    box.kill();
    box.startIfDown();
    bed.pause(300);
    Client late = new Client(bed.cluster().proxies.getLast());
    late.run("BEGIN");
    late.run(READ);
    engineA().forEach(Box::kill);
    engineA().forEach(Box::startIfDown);
    bed.pause(3_000);
    return start(locker, "BEGIN; LOCK t NOWAIT").join();
  }
}
