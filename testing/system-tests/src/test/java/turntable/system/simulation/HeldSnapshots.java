package turntable.system.simulation;

import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Member.Role;
import turntable.table.upkeep.TableCleanUp;

/**
 * Clean-up runs while a node that is out of touch has an old version in hand. They are played as
 * {@link Scenarios} are.
 */
public final class HeldSnapshots {
  private static final String ADD = "UPDATE t SET n = n + 100 WHERE k = $1";

  private HeldSnapshots() {}

  public static void main(String[] arguments) {
    Scenarios.play(arguments, "resets", bed -> keepSnapshot(bed, Absence.RESETS));
    Scenarios.play(arguments, "new leader", bed -> keepSnapshot(bed, Absence.NEW_LEADER));
    Scenarios.play(arguments, "for long", bed -> keepSnapshot(bed, Absence.FOR_LONG));
    Scenarios.play(arguments, "early write", bed -> writeOnStaleWriter(bed, ADD));
    Scenarios.play(
        arguments, "piece", bed -> writeOnStaleWriter(bed, "BEGIN; " + ADD + "; COMMIT"));
  }

  private enum Absence {
    /** The leader takes it for dead, and clean-up has not seen it before. */
    RESETS,
    NEW_LEADER,
    FOR_LONG
  }

  /** A stand-in replaces the files of the last version that a table's proper writer has seen. */
  private static String writeOnStaleWriter(Testbed bed, String write) {
    Client client = bed.client(1);
    Client other = bed.client(2);
    other.run("CREATE TABLE t (k integer PRIMARY KEY, n bigint)");
    other.run("INSERT INTO t SELECT g, 0 FROM generate_series(2, 3000) g");
    bed.pause(2_000);
    Box writer = bed.writerOf(client, "t", Engine.A);
    // The load and its drift check have put the file in its cache.
    writer.kill();
    writer.startIfDown();
    other.run("INSERT INTO t VALUES (1, 0)");
    // A write goes ahead of its read point only once it has run, and definitions have settled.
    bed.pause(2_000);
    for (int i = 0; i < 3; i++) {
      client.run(write, 1);
    }
    writer.process().freeze();
    for (int i = 0; i < 14; i++) {
      other.run("UPDATE t SET n = n + 1");
    }
    bed.pause(300);
    TableCleanUp cleanUp = new TableCleanUp(other.proxy.catalog, bed.cluster().store);
    for (int minutes = 0; minutes < 3; minutes++) {
      cleanUp.sweepOlderThan(
          Duration.ZERO, InstantSource.fixed(Instant.EPOCH.plus(Duration.ofMinutes(minutes))));
    }
    // The writer never hears that the stand-in asked for its locks.
    bed.writerOf(other, "t", Engine.A).kill();
    bed.cluster().wires.breakConnectionsTo(writer.address);
    writer.process().thaw();
    bed.pause(2_000);
    // An early write needs a fresh position.
    client.run("SELECT 1 FROM pg_class");
    client.run(write, 2_000);
    return String.valueOf(other.run("SELECT n FROM t WHERE k = 2000").number());
  }

  /** A snapshot's files are replaced, and clean-up runs while its proxy stands still. */
  private static String keepSnapshot(Testbed bed, Absence absence) {
    Client reader = bed.client(1);
    Client other = bed.client(2);
    Catalog catalog = other.proxy.catalog;
    Scenarios.createCounter(other, "t");
    other.run("INSERT INTO t SELECT g, 0 FROM generate_series(2, 3000) g");
    reader.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    // Until a heartbeat has told of it only the retention protects a snapshot, and here there is
    // none.
    bed.pause(300);
    for (int i = 0; i < 14; i++) {
      other.run("UPDATE t SET n = n + 1");
    }
    TableCleanUp cleanUp = new TableCleanUp(catalog, bed.cluster().store);
    if (absence != Absence.RESETS) {
      cleanUp.sweepOlderThan(Duration.ZERO, InstantSource.fixed(Instant.EPOCH));
    }
    reader.proxy.process.freeze();
    for (int i = 0; i < 20; i++) {
      bed.pause(100);
      if (absence == Absence.RESETS) {
        bed.cluster().wires.breakConnectionsTo(reader.proxy.address);
      }
    }
    if (absence != Absence.RESETS) {
      bed.cluster()
          .members
          .forEach((box, member) -> {
            if (member.leads()) {
              box.kill();
            }
          });
      bed.pause(1_000);
      bed.cluster().boxes.forEach(Box::startIfDown);
      bed.pause(4_000);
    }
    cleanUp.sweepOlderThan(Duration.ZERO, InstantSource.fixed(Instant.EPOCH.plusSeconds(60)));
    if (absence == Absence.FOR_LONG) {
      cleanUp.sweepOlderThan(Duration.ZERO, InstantSource.fixed(Instant.EPOCH.plusSeconds(3_600)));
    }
    reader.proxy.process.thaw();
    // New engine nodes have nothing cached.
    bed.cluster().boxes.stream().filter(box -> box.role == Role.ENGINE_A).forEach(Box::kill);
    bed.cluster().boxes.forEach(Box::startIfDown);
    bed.pause(2_000);
    try {
      return "sum " + reader.run("SELECT sum(n) FROM t").number();
    } catch (Client.Failure failure) {
      return ((SQLException) failure.getCause()).getSQLState();
    }
  }
}
