package turntable.proxy.drift;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import turntable.controlapi.DriftReport;
import turntable.controlapi.KnownShape;
import turntable.controlapi.Quarantine;
import turntable.controlapi.Quarantine.Ban;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.dispatch.statement.Statement;
import turntable.sql.SqlException;

/** Finds the ban on a shape, whichever build reported it. */
final class Bans {
  private record Reported(List<Ban> bans, Map<Long, List<Likeness>> byReport) {}

  private record Compared(long shape, List<Ban> bans) {}

  private final Quarantines quarantines;
  private final WitnessCheck witnesses;
  private final Function<KnownShape, List<Statement>> rebind;
  private volatile Reported last = new Reported(List.of(), Map.of());

  /** By a statement's notes, which it shares with those that differ only in their tables. */
  private final Cache<Object, Compared> compared =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  Bans(
      Quarantines quarantines,
      WitnessCheck witnesses,
      Function<KnownShape, List<Statement>> rebind) {
    this.rebind = rebind;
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
          .forEach((report, forms) -> {
            if (forms.stream().anyMatch(form -> form.covers(own))) {
              watch.likeReports.add(report);
            }
          });
      compared.put(statement.notes(), now);
    }
  }

  /** As it was reported, and as this build rewrites it. */
  private List<Likeness> formsOf(DriftReport report, Entries entries) {
    List<Likeness> forms = new ArrayList<>(List.of(Likeness.of(report, entries)));
    List<String> path =
        Stream.concat(
                new Naming(entries)
                    .ofAll(report.tableIds()).byId().values().stream().map(table -> table.schema()),
                Stream.of("public"))
            .distinct()
            .toList();
    try {
      rebind
          .apply(
              new KnownShape(
                  report.shape(),
                  report.textA(),
                  path,
                  List.of(),
                  report.zone(),
                  report.writes(),
                  false,
                  KnownShape.Verdict.DRIFTED,
                  0,
                  "",
                  null))
          .forEach(statement -> forms.add(Likeness.of(statement, ZoneId.of(report.zone()))));
    } catch (SqlException _) {
      // Its tables are gone, so only the report's own texts are left.
    }
    return forms;
  }

  private Map<Long, List<Likeness>> reported(List<Ban> bans) {
    Reported reported = last;
    if (!reported.bans().equals(bans)) {
      Entries entries = quarantines.entries();
      Map<Long, List<Likeness>> byReport = new HashMap<>();
      for (Ban ban : bans) {
        Item report = entries.byName(DriftReport.TYPE.name(String.valueOf(ban.report())));
        if (report != null) {
          byReport.put(ban.report(), formsOf(DriftReport.TYPE.read(report.entry()), entries));
        }
      }
      last = reported = new Reported(bans, byReport);
    }
    return reported.byReport();
  }
}
