package turntable.rewrite;

import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import turntable.dialectb.DialectB;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.pack.FixedZone;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.plan.Rewritten;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/** One statement in one session zone. Its parameters follow it as {@code -- with a|b}. */
public final class Case {
  /**
   * Between them: no changes, the usual hour, a repeated midnight, and a change of half an hour.
   */
  public static final List<ZoneId> ZONES =
      Stream.of("UTC", "America/New_York", "America/Havana", "Australia/Lord_Howe")
          .map(ZoneId::of)
          .toList();

  private static final String PARAMETERS = " -- with ";

  private final Warehouse warehouse;
  private final BoundStatement statement;
  private final Environment session;
  private final List<Expr.Constant> parameters = new ArrayList<>();
  private final boolean ordered;

  public Case(Warehouse warehouse, String line, ZoneId zone) {
    this.warehouse = warehouse;
    String[] parts = line.split(PARAMETERS, -1);
    statement = warehouse.bind(parts[0]);
    session = new FixedZone(Warehouse.CLOCK, zone);
    ordered = parts[0].lastIndexOf("ORDER BY") > parts[0].lastIndexOf(')');
    String[] texts = parts[parts.length - 1].split("\\|", -1);
    for (SqlType type : statement.parameters()) {
      String text = texts[parameters.size()];
      parameters.add(
          new Expr.Constant(
              text.equals("NULL") ? null : Types.codec(type).fromText(text, session), type));
    }
  }

  /** The statements of a file, one to a line. */
  public static List<String> written(String file) {
    return Warehouse.resource(file)
        .lines()
        .filter(line -> !line.isBlank() && !line.startsWith("--"))
        .toList();
  }

  public BoundStatement statement() {
    return statement;
  }

  public List<Expr.Constant> parameters() {
    return parameters;
  }

  public Rewritten rewritten() {
    return Rewriter.rewrite(statement, session.timeZone());
  }

  public List<String> onA() {
    return run(statement.program(), session);
  }

  public List<String> onB() {
    return run(DialectB.compile(rewritten()), Warehouse.CLOCK);
  }

  public List<String> run(Program<Plan> program, Environment environment) {
    List<Plan> plans = program.queries();
    return answer(
        i ->
            warehouse.run(
                plans.get(i),
                statement,
                parameters.stream().map(Expr.Constant::value).toList(),
                environment),
        i -> Plans.types(plans.get(i).output()));
  }

  /** For each of the program's queries, its types and its rows as text, or else its SQLSTATE. */
  public List<String> answer(IntFunction<List<Object[]>> rows, IntFunction<List<SqlType>> types) {
    List<String> lines = new ArrayList<>();
    for (int i = 0; i < statement.program().queries().size(); i++) {
      List<SqlType> columns = types.apply(i);
      try {
        Stream<String> texts = rows.apply(i).stream().map(row -> text(row, columns));
        lines.addAll((ordered ? texts : texts.sorted()).toList());
        lines.add(columns.stream().map(Types::displayName).toList().toString());
      } catch (SqlException e) {
        lines.add(
            "error "
                + e.state().code()
                + (e.state() == SqlState.FEATURE_NOT_SUPPORTED ? " " + e.getMessage() : ""));
      }
    }
    return lines;
  }

  private String text(Object[] row, List<SqlType> types) {
    return IntStream.range(0, types.size())
        .mapToObj(i -> row[i] == null ? "NULL" : Types.codec(types.get(i)).toText(row[i], session))
        .collect(Collectors.joining("|"));
  }
}
