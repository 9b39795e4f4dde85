package turntable.control;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import turntable.catalog.api.Engine;
import turntable.controlapi.ControlProtocol.*;
import turntable.controlapi.TablePattern;

/** Answers questions about many tables here, where no client waits behind the work. */
record Findings(EntryCache entries, Usage usage, BiFunction<Set<Long>, Duration, Survey> surveys) {
  private List<Long> tables(String pattern) {
    entries.refresh();
    return entries.tables(new TablePattern(pattern));
  }

  Readiness readiness(String pattern, Duration forSingles) {
    return readiness(tables(pattern), forSingles);
  }

  Readiness readiness(long[] tables) {
    entries.refresh();
    return readiness(Arrays.stream(tables).boxed().toList(), Duration.ZERO);
  }

  private Readiness readiness(List<Long> tables, Duration forSingles) {
    Survey survey = surveys.apply(Set.copyOf(tables), forSingles);
    return new Readiness(List.copyOf(survey.evidence().values()), survey.obstacles());
  }

  Needs needs() {
    List<Long> tables = tables("*");
    Survey survey = surveys.apply(Set.copyOf(tables), Duration.ZERO);
    Map<Long, Engine> owners = entries.owners(tables);
    List<Long> onA = tables.stream().filter(table -> owners.get(table) == Engine.A).toList();
    Set<Long> held = survey.held();
    return new Needs(
        survey.needingA(),
        survey.needingA().stream().flatMap(each -> usage.callsOf(each.shape()).stream()).toList(),
        onA.stream().mapToLong(id -> id).filter(held::contains).toArray(),
        onA.stream().mapToLong(id -> id).filter(id -> !held.contains(id)).toArray());
  }

  Progress progress() {
    Map<String, SchemaProgress> schemas = new HashMap<>();
    entries
        .owners(tables("*"))
        .forEach((table, engine) ->
            entries
                .schemaOf(table)
                .ifPresent(schema ->
                    schemas.merge(
                        schema,
                        new SchemaProgress(schema, 1, engine == Engine.B ? 1 : 0),
                        (sum, one) ->
                            new SchemaProgress(schema, sum.tables() + 1, sum.onB() + one.onB()))));
    return new Progress(List.copyOf(schemas.values()));
  }
}
