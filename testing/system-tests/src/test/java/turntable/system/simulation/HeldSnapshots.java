package turntable.system.simulation;

import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Member.Role;
import turntable.table.upkeep.TableCleanUp;

/**
 * A proxy is out of touch while its client has a snapshot. They are played as {@link Scenarios}
 * are.
 */
public final class HeldSnapshots {
  private HeldSnapshots() {}

  public static void main(String[] arguments) {
    Scenarios.play(arguments, "resets", bed -> keepSnapshot(bed, Absence.RESETS));
    Scenarios.play(arguments, "new leader", bed -> keepSnapshot(bed, Absence.NEW_LEADER));
    Scenarios.play(arguments, "for long", bed -> keepSnapshot(bed, Absence.FOR_LONG));
  }

  private enum Absence {
    /** The leader takes it for dead, and clean-up has not seen it before. */
    RESETS,
    NEW_LEADER,
    FOR_LONG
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
