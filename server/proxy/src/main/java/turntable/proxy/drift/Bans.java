package turntable.proxy.drift;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import turntable.controlapi.DriftReport;
import turntable.controlapi.Quarantine;
import turntable.controlapi.Quarantine.Ban;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.dispatch.statement.Statement;

/** Finds the ban on a shape, whichever build reported it. */
final class Bans {
  private record Reported(List<Ban> bans, Map<Long, Likeness> byReport) {}

  private record Compared(long shape, List<Ban> bans) {}

  private final Quarantines quarantines;
  private final WitnessCheck witnesses;
  private volatile Reported last = new Reported(List.of(), Map.of());

  /** By a statement's notes, which it shares with those that differ only in their tables. */
  private final Cache<Object, Compared> compared =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  Bans(Quarantines quarantines, WitnessCheck witnesses) {
    this.quarantines = quarantines;
    this.witnesses = witnesses;
  }

  Optional<Ban> on(Watch watch) {
    Quarantine quarantine = quarantines.current();
    if (quarantine.bans().isEmpty()) {
      return Optional.empty();
    }
    if (watch.rules.isEmpty()) {
      witnesses.rewrite(watch);
    }
    compare(watch, watch.example.statement());
    return quarantine
        .banOn(watch.key, watch.rules)
        .or(() ->
            quarantine.bans().stream()
                .filter(ban -> watch.likeReports.contains(ban.report()))
                .findFirst());
  }

  /** Notes the open reports that this spelling of the shape is like. */
  void compare(Watch watch, Statement statement) {
    List<Ban> bans = quarantines.current().bans();
    if (bans.isEmpty()) {
      return;
    }
    Compared now = new Compared(watch.key, bans);
    if (!now.equals(compared.getIfPresent(statement.notes()))) {
      Likeness own = Likeness.of(statement, watch.example.zone());
      reported(bans)
          .forEach((report, likeness) -> {
            if (likeness.covers(own)) {
              watch.likeReports.add(report);
            }
          });
      compared.put(statement.notes(), now);
    }
  }

  private Map<Long, Likeness> reported(List<Ban> bans) {
    Reported reported = last;
    if (!reported.bans().equals(bans)) {
      Entries entries = quarantines.entries();
      Map<Long, Likeness> byReport = new HashMap<>();
      for (Ban ban : bans) {
        Item report = entries.byName(DriftReport.TYPE.name(String.valueOf(ban.report())));
        if (report != null) {
          byReport.put(ban.report(), Likeness.of(DriftReport.TYPE.read(report.entry()), entries));
        }
      }
      last = reported = new Reported(bans, byReport);
    }
    return reported.byReport();
  }
}
