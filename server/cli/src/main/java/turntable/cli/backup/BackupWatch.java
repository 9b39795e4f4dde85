package turntable.cli.backup;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import turntable.catalog.CatalogClient;
import turntable.catalog.api.Member;
import turntable.controlapi.ContinuousBackup.Progress;
import turntable.controlapi.ContinuousBackup.Reach;
import turntable.controlapi.ControlProtocol;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.RpcException;
import turntable.net.TimeLimits;
import turntable.net.Transport;

/** Follows how far the continuous backup that was ordered at a position has come. */
record BackupWatch(Transport transport, CatalogClient catalog, long orderedAt) {
  static final Duration NO_LIMIT = Duration.ofDays(365);

  /** Outlasts a change of leader, and a hand-over between controllers. */
  private static final Duration MAX_TROUBLE_AT_END = Duration.ofSeconds(15);

  private static final Duration LOOK_EVERY = Duration.ofMillis(100);
  private static final Duration REPORT_EVERY = Duration.ofSeconds(5);

  /** The message says why the backup has not come far enough. */
  static final class HeldUp extends Exception {
    HeldUp(String why) {
      super(why);
    }
  }

  /** Returns once the destination has every commit that was acknowledged before. */
  Reach awaitLastCommits(Duration limit, Consumer<String> report) throws HeldUp {
    long end =
        Transport.await(catalog.readPoint(new long[0], Deadline.after(TimeLimits.STATEMENT)))
            .position();
    return await(
        end,
        MAX_TROUBLE_AT_END,
        limit,
        () -> report.accept("The continuous backup is still copying the last commits."));
  }

  /** A slow destination is waited for up to the limit, and trouble only while it is short. */
  Reach await(long position, Duration maxTrouble, Duration limit, Runnable ifLong) throws HeldUp {
    Deadline end = Deadline.after(limit);
    Deadline patience = Deadline.after(maxTrouble);
    Deadline nextReport = Deadline.after(REPORT_EVERY);
    while (true) {
      Progress progress = ask();
      Reach reach = progress.reach();
      String problem = progress.problem();
      if (reach != null && reach.position() >= position) {
        return reach;
      }
      if (problem == null) {
        patience = Deadline.after(maxTrouble);
      }
      if (patience.passed() || end.passed()) {
        throw new HeldUp(problem == null ? "the destination is too slow" : problem);
      }
      if (problem == null && nextReport.passed()) {
        nextReport = Deadline.after(REPORT_EVERY);
        ifLong.run();
      }
      LockSupport.parkNanos(LOOK_EVERY.toNanos());
    }
  }

  /** Only what the active controller says of this order, or a later one, counts. */
  Progress ask() {
    String why;
    try {
      Deadline deadline = Deadline.after(TimeLimits.STATEMENT);
      List<Member> controllers =
          Transport.await(catalog.currentFleet(deadline)).withRole(Member.Role.CONTROLLER);
      if (controllers.isEmpty()) {
        why = "no controller is up";
      } else {
        Progress progress = progressOf(transport, controllers.getFirst().address(), deadline);
        if (progress.orderedAt() >= orderedAt) {
          return progress;
        }
        why = "the controller has not begun";
      }
    } catch (RpcException e) {
      why = "the controller does not answer: " + e.getMessage();
    }
    return new Progress(0, null, 0, why);
  }

  static Progress progressOf(Transport transport, Address controller, Deadline deadline) {
    return Transport.await(
        transport.call(controller, ControlProtocol.BACKUP, Method.NOTHING, deadline));
  }
}
