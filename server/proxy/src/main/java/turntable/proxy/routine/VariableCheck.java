package turntable.proxy.routine;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.syntax.Nodes;
import turntable.sql.syntax.Procedural;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/** Checks, without running a body, that its variables' types exist and suit their uses. */
record VariableCheck(Locals frame) {
  void check(@Nullable Object node) {
    switch (node) {
      case Procedural.Block block -> checkWithin(block.label(), Nodes.children(block));
      case Procedural.Loop loop -> checkWithin(loop.label(), Nodes.children(loop));
      case Procedural.Cursor cursor -> {
        checkWithin(cursor.name(), cursor.parameters());
        frame.declare(cursor);
      }
      case Procedural.Alias alias -> frame.declare(alias);
      case Procedural.Variable variable -> requireFit(variable, frame.declare(variable).declared);
      case null, default -> {
        checkOwnNames(node);
        Nodes.children(node).forEach(this::check);
        if (node instanceof Procedural.EachFetched each) {
          frame.declare(each.variable(), Value.RECORD, false);
        }
      }
    }
  }

  private static void requireFit(Procedural.Variable variable, SqlType type) {
    if (type.kind() == TypeKind.VOID) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "variable \"" + variable.name() + "\" has pseudo-type void");
    }
    if (variable.collated() && Types.category(type.element()) != 'S') {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "collations are not supported by type " + Types.displayName(type));
    }
  }

  private void checkOwnNames(@Nullable Object node) {
    switch (node) {
      case Procedural.Handler _ -> {
        frame.declare("sqlstate", SqlType.TEXT, false);
        frame.declare("sqlerrm", SqlType.TEXT, false);
      }
      case Procedural.Count count -> frame.declare(count.variable(), SqlType.INT4, false);
      case Procedural.Run run -> requireRowOrScalars(run.into());
      case Procedural.EachRow each -> requireRowOrScalars(each.targets());
      case Procedural.EachElement each -> requireRowOrScalars(each.targets());
      case Procedural.Diagnostic item -> requireScalar(item.target());
      case Procedural.Open open -> requireCursor(open.cursor());
      case Procedural.Close close -> requireCursor(close.cursor());
      case Procedural.Fetch fetch -> {
        requireCursor(fetch.cursor());
        requireRowOrScalars(fetch.into());
      }
      case null, default -> {}
    }
  }

  private void checkWithin(@Nullable String label, List<?> parts) {
    var _ =
        frame.within(
            label,
            () -> {
              parts.forEach(this::check);
              return true;
            });
  }

  private void requireRowOrScalars(List<List<String>> targets) {
    if (targets.size() > 1) {
      targets.forEach(this::requireScalar);
    }
  }

  private void requireScalar(List<String> name) {
    Variable variable = frame.whole(name);
    if (variable != null && Value.isRecord(variable.declared)) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, '"' + name.getLast() + "\" is not a scalar variable");
    }
  }

  private void requireCursor(List<String> name) {
    Variable variable = frame.whole(name);
    if (variable == null || !variable.declared.equals(SqlType.REFCURSOR)) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "variable \"" + name.getLast() + "\" must be of type cursor or refcursor");
    }
  }
}
