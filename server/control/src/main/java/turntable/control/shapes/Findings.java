package turntable.control.shapes;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import turntable.catalog.api.Engine;
import turntable.control.entries.EntryCache;
import turntable.controlapi.ControlProtocol.*;
import turntable.controlapi.RecordWriter;
import turntable.controlapi.TablePattern;

/** Answers questions about many tables here, where no client waits behind the work. */
public record Findings(
    EntryCache entries,
    ShapeBook shapes,
    RollCall rollCall,
    ShapeChecks checks,
    RecordWriter writer) {
  private static final Duration DRY_RUN_FOR_SINGLES = Duration.ofSeconds(20);

  private List<Long> tables(String pattern) {
    entries.refresh();
    return entries.tables(new TablePattern(pattern));
  }

  public Readiness readiness(String pattern) {
    return readiness(tables(pattern), Duration.ZERO);
  }

  public Readiness dryRun(String pattern) {
    rollCall.hearProxies();
    Readiness readiness = readiness(tables(pattern), DRY_RUN_FOR_SINGLES);
    checks.sampleEverywhere();
    return readiness;
  }

  public Readiness readiness(long[] tables) {
    entries.refresh();
    return readiness(Arrays.stream(tables).boxed().toList(), Duration.ZERO);
  }

  private Readiness readiness(List<Long> tables, Duration forSingles) {
    Survey survey = shapes.survey(Set.copyOf(tables), forSingles);
    return new Readiness(List.copyOf(survey.evidence().values()), survey.obstacles());
  }

  public Needs needs() {
    List<String> silent = new ArrayList<>(rollCall.hearProxies());
    Set<String> busy = new TreeSet<>();
    // Before the tables are listed, so that one which commits meanwhile is seen.
    if (silent.isEmpty()) {
      silent.addAll(rollCall.hearOfNewTables(busy::add));
    }
    List<Long> tables = new ArrayList<>(tables("*"));
    List<Long> onA = onA(tables);
    tables.addAll(entries.ownTables());
    Survey survey = shapes.survey(Set.copyOf(tables), Duration.ZERO);
    Set<Long> held = survey.held();
    if (onA.isEmpty()
        && entries.setting("turntable.default_engine").filter("b"::equalsIgnoreCase).isPresent()) {
      onA = ownTablesLeftOnA();
    }
    // While it has tables, its work is no news.
    if (onA.isEmpty()) {
      silent.addAll(rollCall.hearEngineA(Set.copyOf(tables), busy::add));
    } else {
      busy.clear();
    }
    return new Needs(
        survey.needingA(),
        onA.stream().mapToLong(id -> id).filter(held::contains).toArray(),
        onA.stream().mapToLong(id -> id).filter(id -> !held.contains(id)).toArray(),
        silent,
        List.copyOf(busy));
  }

  private List<Long> onA(List<Long> tables) {
    Map<Long, Engine> owners = entries.owners(tables);
    return tables.stream().filter(table -> owners.get(table) == Engine.A).toList();
  }

  /** A migration takes them along. If tables have moved one by one instead, they follow now. */
  private List<Long> ownTablesLeftOnA() {
    long[] left = onA(entries.ownTables()).stream().mapToLong(id -> id).toArray();
    if (left.length > 0 && rollCall.catalog().fleet().writer(Engine.B, 0) != null) {
      writer.flip(left, Engine.B, false);
    }
    return onA(entries.ownTables());
  }

  public Progress progress() {
    Map<List<String>, SchemaProgress> schemas = new HashMap<>();
    entries
        .owners(tables("*"))
        .forEach((table, engine) ->
            entries
                .nameOf(table)
                .ifPresent(name ->
                    schemas.merge(
                        List.of(name.database(), name.schema()),
                        new SchemaProgress(
                            name.schema(), 1, engine == Engine.B ? 1 : 0, name.database()),
                        (sum, one) ->
                            new SchemaProgress(
                                sum.schema(),
                                sum.tables() + 1,
                                sum.onB() + one.onB(),
                                sum.database()))));
    return new Progress(List.copyOf(schemas.values()));
  }
}
