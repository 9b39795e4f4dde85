package turntable.proxy.drift;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import turntable.controlapi.DriftReport;
import turntable.controlapi.KnownShape;
import turntable.controlapi.Quarantine;
import turntable.controlapi.Quarantine.Ban;
import turntable.controlapi.TableName;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.dispatch.statement.Statement;
import turntable.sql.SqlException;
import turntable.sql.bind.Binder;
import turntable.sql.parse.Parser;
import turntable.sql.plan.SessionValues;
import turntable.sql.schema.GivenNames;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.Statement.Plannable;
import turntable.sql.type.SqlType;

/** Finds the ban on a shape, whichever build reported it. */
final class Bans {
  private record Reported(List<Ban> bans, List<Open> reports) {}

  /** The first form is the report's own. */
  private record Open(DriftReport report, Map<Long, TableName> tables, List<Likeness> forms) {}

  private record Compared(long shape, List<Ban> bans) {}

  private final Quarantines quarantines;
  private final WitnessCheck witnesses;
  private final Function<KnownShape, List<Statement>> rebind;
  private volatile Reported last = new Reported(List.of(), List.of());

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
      for (Open open : reported(bans)) {
        List<Likeness> forms =
            Stream.concat(open.forms().stream(), onTablesOf(statement, open).stream()).toList();
        // Only the report's own form is left if its text was cut, or names a view that is gone.
        if (forms.stream().anyMatch(form -> form.covers(own))
            || (forms.size() == 1 && forms.getFirst().resembles(own))) {
          watch.likeReports.add(open.report().id());
        }
      }
      compared.put(statement.notes(), now);
    }
  }

  /**
   * A statement of the reported shape has tables and parameters of the right types, which the
   * report does not keep. So the report's text is bound with those.
   */
  private static Optional<Likeness> onTablesOf(Statement statement, Open open) {
    DriftReport report = open.report();
    long[] ids = statement.tableIds();
    if (ids.length != report.tableIds().length) {
      return Optional.empty();
    }
    List<Relation> names = new ArrayList<>();
    for (int i = 0; i < ids.length; i++) {
      TableName name = open.tables().get(report.tableIds()[i]);
      for (Relation own : statement.bound().dependencies()) {
        if (name != null && own.id() == ids[i]) {
          names.add(
              new Relation(
                  own.id(),
                  name.schema(),
                  name.name(),
                  own.definition(),
                  own.oid(),
                  own.triggered()));
        }
      }
    }
    List<String> path =
        Stream.concat(names.stream().map(Relation::schema), statement.searchPath().stream())
            .toList();
    names.addAll(statement.bound().dependencies());
    List<SqlType> types = statement.bound().parameters();
    try {
      if (!(Parser.parseStatement(report.textA()) instanceof Plannable text)) {
        return Optional.empty();
      }
      SessionValues session =
          SessionValues.of(Binder.bind(text, new GivenNames(names, path), types));
      Statement bound =
          new Statement(
              report.textA(), path, session.asParameters(types.size() - session.parameterCount()));
      return Optional.of(
          open.forms().getFirst().rewrittenAs(Likeness.of(bound, ZoneId.of(report.zone()))));
    } catch (RuntimeException _) {
      // The statement is of another shape, and must not fail for that.
      return Optional.empty();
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

  private List<Open> reported(List<Ban> bans) {
    Reported reported = last;
    if (!reported.bans().equals(bans)) {
      Entries entries = quarantines.entries();
      List<Open> reports = new ArrayList<>();
      for (Ban ban : bans) {
        Item item = entries.byName(DriftReport.TYPE.name(String.valueOf(ban.report())));
        if (item != null) {
          DriftReport report = DriftReport.TYPE.read(item.entry());
          reports.add(
              new Open(report, Likeness.tablesOf(report, entries), formsOf(report, entries)));
        }
      }
      last = reported = new Reported(bans, reports);
    }
    return reported.reports();
  }
}
