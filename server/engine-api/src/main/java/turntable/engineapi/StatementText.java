package turntable.engineapi;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.bind.Division;
import turntable.sql.plan.Rewritten;
import turntable.sql.schema.Relation;
import turntable.sql.type.SqlType;

/** A statement in one engine's dialect. */
public sealed interface StatementText {
  /**
   * For engine A, which binds it against {@code names}.
   *
   * @param laterRules true, without which an engine of release a4f7e0ac binds as fd38b102 did
   */
  record Postgres(
      Form form,
      List<String> searchPath,
      List<Relation> names,
      List<SqlType> parameters,
      @Nullable Piece piece,
      @Nullable PlanOutline outline,
      boolean laterRules)
      implements StatementText {
    public Postgres(
        Form form, List<String> searchPath, List<Relation> names, List<SqlType> parameters) {
      this(form, searchPath, names, parameters, null, null, true);
    }
  }

  /** One of the {@code Pieces} of a statement with so many parameters. */
  record Piece(int parameters, int index, Division division) {}

  record Spark(Rewritten rewritten) implements StatementText {}

  sealed interface Form {}

  record Plain(String text) implements Form {}

  /** One of the {@code WriteSteps} or {@code RowSteps} of a statement with so many parameters. */
  record Step(String text, int parameters, int index) implements Form {}

  /** An insert of supplied rows into the named columns, or into all if none is named. */
  record CopyInto(Relation table, List<String> columns) implements Form {}

  /** An insert of a query's rows into a table that may have no name yet. */
  record InsertInto(Relation table, String query) implements Form {}
}
