package turntable.proxy.routine;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import turntable.proxy.execution.NestedRows;
import turntable.proxy.plan.Refusals;
import turntable.proxy.plan.RoutineCode;
import turntable.proxy.plan.RoutineCode.Meaning;
import turntable.proxy.spi.Forecast;
import turntable.sql.SqlException;
import turntable.sql.bind.Variables;
import turntable.sql.plan.RoutineCall;
import turntable.sql.syntax.Nodes;
import turntable.sql.syntax.Procedural;
import turntable.sql.type.RowShape;
import turntable.sql.type.SqlType;

/** Plans the statements of one body, in all its branches, with variables that have no values. */
final class BodyWalk {
  private final String routine;
  private final Locals frame;
  private final Meanings meanings;
  private final Consumer<Meaning> visitor;
  private final Map<Variable, Meaning> declaredQueries = new HashMap<>();
  private final List<Forecast.Gap> gaps = new ArrayList<>();
  private final boolean isVolatile;
  private int line;

  BodyWalk(RoutineCall call, Locals frame, Meanings meanings, Consumer<Meaning> visitor) {
    this.routine = call.name();
    this.isVolatile = call.routine().isVolatile();
    this.frame = frame;
    this.meanings = meanings;
    this.visitor = visitor;
  }

  List<Forecast.Gap> over(RoutineCode code) {
    walk(code.body());
    walk(code.statements());
    return gaps;
  }

  private void walk(@Nullable Object node) {
    try {
      switch (node) {
        case Procedural.Line each -> {
          line = each.number();
          walk(each.statement());
        }
        case Procedural.Sql sql -> plan(sql);
        case Procedural.Source source -> plan(source);
        case Procedural.Block block -> within(block.label(), () -> block(block));
        case Procedural.Loop loop -> within(loop.label(), () -> walk(Nodes.children(loop)));
        case Procedural.Choose choice -> within(null, () -> choice(choice));
        case Procedural.Declaration declaration -> declare(declaration);
        case Procedural.Count count -> {
          walk(Nodes.children(count));
          frame.declare(count.variable(), SqlType.INT4, false);
        }
        case Procedural.Run run -> shape(run.into(), plan(run.source()));
        case Procedural.EachRow each -> shape(each.targets(), plan(each.query()));
        case Procedural.EachFetched each -> {
          walk(each.cursor().arguments());
          RowShape rows = frame.variable(each.cursor().cursor()).rows;
          frame.declare(each.variable(), Value.RECORD, false).shape = rows;
        }
        case Procedural.Open open -> open(open);
        case Procedural.Fetch fetch -> shape(fetch.into(), frame.variable(fetch.cursor()).rows);
        case Map<?, ?> options -> options.values().forEach(this::walk);
        case null, default -> Nodes.children(node).forEach(this::walk);
      }
    } catch (SqlException error) {
      if (Raising.isFatal(error)) {
        throw error;
      }
      gaps.add(new Forecast.Gap(routine, line, error));
    }
  }

  private void within(@Nullable String label, Runnable work) {
    var _ =
        frame.within(
            label,
            () -> {
              work.run();
              return true;
            });
  }

  private void block(Procedural.Block block) {
    walk(block.declarations());
    walk(block.body());
    frame.declare("sqlstate", SqlType.TEXT, false);
    frame.declare("sqlerrm", SqlType.TEXT, false);
    walk(block.handlers());
  }

  private void choice(Procedural.Choose choice) {
    RowShape operand = choice.operand() == null ? null : plan(choice.operand());
    if (operand != null) {
      frame.declare(Procedural.Choose.OPERAND, operand.types().getFirst(), false);
    }
    walk(choice.branches());
    walk(choice.otherwise());
  }

  private void declare(Procedural.Declaration declaration) {
    if (declaration instanceof Procedural.Variable variable) {
      line = variable.line();
      walk(variable.initial());
    }
    Variable declared = frame.declare(declaration);
    if (declaration instanceof Procedural.Cursor cursor) {
      within(
          cursor.name(),
          () -> {
            cursor.parameters().forEach(frame::declare);
            declared.rows = plan(cursor.query());
            declaredQueries.put(declared, meanings.of(cursor.query()));
          });
    }
  }

  private void open(Procedural.Open open) {
    Variable cursor = frame.variable(open.cursor());
    walk(open.arguments());
    Meaning query = declaredQueries.get(cursor);
    if (open.query() != null) {
      cursor.rows = plan(open.query());
      query = open.query().dynamic() ? null : meanings.of(open.query().sql());
    }
    if (query != null) {
      Refusals.ofCursor(query.tree());
    }
  }

  /** A plain record takes the fields of the rows that it is given. */
  private void shape(List<List<String>> targets, @Nullable RowShape rows) {
    Variables.Found found = targets.size() == 1 ? frame.find(targets.getFirst()) : null;
    if (found != null && found.type().equals(Value.RECORD)) {
      frame.variable(targets.getFirst()).shape = rows;
    }
  }

  private @Nullable RowShape plan(Procedural.Source source) {
    if (!source.dynamic()) {
      return plan(source.sql());
    }
    walk(Nodes.children(source));
    gaps.add(new Forecast.Gap(routine, line, null));
    return null;
  }

  private @Nullable RowShape plan(Procedural.Sql sql) {
    meanings.session().checkCancelled();
    Meaning meaning = meanings.of(sql);
    Refusals.ofRoutine(meaning.tree());
    if (!isVolatile) {
      Refusals.ofStableRoutine(meaning.tree(), meaning.plan());
    }
    visitor.accept(meaning);
    return meaning.plan() == null ? null : NestedRows.shapeOf(meaning.plan().fields());
  }
}
