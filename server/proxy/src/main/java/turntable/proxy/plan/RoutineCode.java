package turntable.proxy.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.sql.bind.RoutineTypes;
import turntable.sql.bind.VariableUses;
import turntable.sql.parse.BlockParser;
import turntable.sql.parse.Parser;
import turntable.sql.schema.Routine;
import turntable.sql.show.RoutineText;
import turntable.sql.syntax.Procedural;
import turntable.sql.syntax.Statement;
import turntable.sql.type.PseudoType;

/** A routine's parsed body, and what its statements have been found to mean. Sessions share it. */
public final class RoutineCode {
  /** A statement means one thing for each search path, and there may be one for each tenant. */
  private static final int MAX_MEANINGS = 1_000;

  /** A statement with parameters in place of its variables, and what must hold for that. */
  public record Meaning(
      VariableUses.Rewritten rewritten,
      Statement tree,
      List<Names.Lookup> lookups,
      @Nullable CachedPlan plan) {}

  public static final List<String> TRIGGER_VARIABLES =
      List.of(
          "new old tg_argv tg_level tg_name tg_nargs tg_op tg_relid tg_relname tg_table_name tg_table_schema tg_when"
              .split(" ", -1));

  private record Key(Procedural.Sql sql, NameContext scope) {}

  private final String name;
  private final Routine routine;
  private final Procedural.@Nullable Body body;
  private final List<Procedural.Sql> statements;
  private final Map<Key, Meaning> meanings = new ConcurrentHashMap<>();

  public RoutineCode(String name, Routine routine) {
    this.name = name;
    this.routine = routine;
    boolean procedural = routine.language() == Routine.Language.PLPGSQL;
    body = procedural ? BlockParser.parse(routine.body(), headingOf(name, routine)) : null;
    statements =
        procedural
            ? List.of()
            : routine.parsed() != null
                ? List.of(new Procedural.Sql("", 0))
                : Parser.parse(routine.body()).stream()
                    .map(each -> new Procedural.Sql(each.text(), 0))
                    .toList();
  }

  private static BlockParser.Heading headingOf(String name, Routine routine) {
    List<String> variables = new ArrayList<>(List.of("found"));
    routine.parameters().forEach(each -> variables.add(each.name()));
    IntStream.rangeClosed(
            PseudoType.isPolymorphic(routine.result()) ? 0 : 1, routine.parameters().size())
        .forEach(i -> variables.add("$" + i));
    if (PseudoType.isTrigger(routine.result())) {
      variables.addAll(TRIGGER_VARIABLES);
    }
    return new BlockParser.Heading(
        name,
        variables,
        routine.returnsSet(),
        routine.outputs().isEmpty()
            && routine.result() != RoutineTypes.VOID
            && routine.result() != PseudoType.EVENT_TRIGGER.oid(),
        routine.procedure());
  }

  /** Null for a routine in SQL. */
  public Procedural.@Nullable Body body() {
    return body;
  }

  /** Those of a routine in SQL. */
  public List<Procedural.Sql> statements() {
    return statements;
  }

  public boolean isParsed() {
    return routine.parsed() != null;
  }

  public String textOf(Procedural.Sql sql, Names names) {
    return routine.parsed() == null ? sql.text() : RoutineText.queryOf(name, routine, names);
  }

  /** It may be out of date. */
  public @Nullable Meaning find(Procedural.Sql sql, NameContext scope) {
    return meanings.get(new Key(sql, scope));
  }

  public void put(Procedural.Sql sql, NameContext scope, Meaning meaning) {
    if (meanings.size() >= MAX_MEANINGS) {
      meanings.clear();
    }
    meanings.put(new Key(sql, scope), meaning);
  }
}
