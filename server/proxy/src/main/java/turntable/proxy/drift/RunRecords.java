package turntable.proxy.drift;

import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import turntable.catalog.api.Engine;
import turntable.controlapi.Caller;
import turntable.controlapi.KnownShape;
import turntable.controlapi.KnownShape.Verdict;
import turntable.controlapi.Quarantine;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.statement.Statement;

/** Leaves the record of each run's shape, and of its need of engine A, whatever the reason. */
final class RunRecords {
  private final Shapes shapes;
  private final RunCounts counts;
  private final NeedNotes needs;
  private final WitnessCheck witnesses;
  private final Quarantines quarantines;
  private final Bans bans;

  /** Those against which every shape has been held. */
  private List<Quarantine.Ban> followed = List.of();

  RunRecords(
      Shapes shapes,
      RunCounts counts,
      NeedNotes needs,
      WitnessCheck witnesses,
      Quarantines quarantines,
      Bans bans) {
    this.shapes = shapes;
    this.counts = counts;
    this.needs = needs;
    this.witnesses = witnesses;
    this.quarantines = quarantines;
    this.bans = bans;
  }

  <T> T around(
      Statement statement, Invocation invocation, Supplier<Caller> caller, Function<Watch, T> run) {
    Watch watch = shapes.seen(statement, invocation.parameters(), invocation.zone(), caller);
    if (invocation.forced() == Engine.A
        && statement.target() == null
        && !needs.note(Shapes.FORCED_TO_A, caller.get(), null)) {
      counts.add(Shapes.FORCED_TO_A, caller.get(), null);
    }
    bans.compare(watch, statement);
    noteBan(watch);
    boolean uncounted =
        watch.told().verdict() != Verdict.PASSED && !notesNeed(watch, statement, caller);
    try {
      return run.apply(watch);
    } finally {
      if (uncounted) {
        shapes.called(watch, statement, caller.get(), counts);
      }
    }
  }

  private boolean notesNeed(Watch watch, Statement statement, Supplier<Caller> caller) {
    if (!watch.known.repeated() && watch.rules.isEmpty() && !Shapes.isLong(statement)) {
      witnesses.rewrite(watch);
    }
    KnownShape shape = watch.told();
    return shape.needsEngineA() && needs.note(shape, caller.get(), statement);
  }

  /** A job that is banned or released may not run again for a month, and must be listed rightly. */
  synchronized void followBans() {
    List<Quarantine.Ban> now = quarantines.current().bans();
    if (!now.equals(followed)) {
      shapes.all().forEach(this::noteBan);
      followed = now;
    }
  }

  private void noteBan(Watch watch) {
    String reason = bans.on(watch).map(Quarantine.Ban::reason).orElse(null);
    if (Objects.equals(reason, watch.banned)) {
      return;
    }
    watch.banned = reason;
    shapes.update(watch, UnaryOperator.identity());
    Watch.Sent last = watch.lastSent;
    if (reason != null && last != null) {
      watch.lastSent = null;
      shapes.called(watch, last.statement(), last.caller(), counts);
    }
  }
}
