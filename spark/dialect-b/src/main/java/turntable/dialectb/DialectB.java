package turntable.dialectb;

import java.util.Iterator;
import java.util.List;
import turntable.sql.pack.SparkType;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.plan.Rewritten;
import turntable.sql.plan.Source;
import turntable.sql.type.SqlType;

/** Compiles engine B's text, and adapts what goes in and comes out to the client's types. */
public final class DialectB {
  private DialectB() {}

  /** The plans read the same slots and parameters as engine A's, and have the same output types. */
  public static Program<Plan> compile(Rewritten statement) {
    Iterator<List<SqlType>> outputs = statement.outputs().iterator();
    return statement
        .program()
        .map(text -> {
          Compilation compilation = new Compilation(statement.sources(), statement.parameters());
          return toClientTypes(bind(text, compilation), outputs.next(), compilation);
        });
  }

  /**
   * Compiles one query without parameters, and leaves its columns with the types that Spark gives
   * them.
   */
  public static Plan compileQuery(String text, List<Source> sources) {
    Compilation compilation = new Compilation(sources, List.of());
    Rows rows = bind(text, compilation);
    return Projection.of(compilation, rows.plan(), rows.values());
  }

  private static Rows bind(String text, Compilation compilation) {
    return new QueryBinder(compilation, VisibleNames.EMPTY).bind(Parser.parse(text));
  }

  /** Every carrier keeps its values in the client type's form, so only the labels change. */
  private static Plan toClientTypes(Rows rows, List<SqlType> types, Compilation compilation) {
    Projection projection = new Projection(compilation, rows.plan());
    for (int i = 0; i < types.size(); i++) {
      Typed value = rows.fields().get(i).value();
      if (!SparkType.computed(value.type().inMemory()).equals(SparkType.computed(types.get(i)))) {
        throw new IllegalStateException(value.type() + " does not carry " + types.get(i));
      }
      projection.add(value.expr(), types.get(i));
    }
    return projection.plan();
  }
}
