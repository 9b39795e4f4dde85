package turntable.engine.standin;

import static java.util.Objects.requireNonNull;

import java.util.List;
import turntable.engine.run.Compiled;
import turntable.engine.run.QueryEngine;
import turntable.engineapi.Builds;
import turntable.engineapi.PlanHash;
import turntable.engineapi.StatementText;
import turntable.kernel.Planner;
import turntable.kernel.Resources;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.Binder;
import turntable.sql.bind.Division;
import turntable.sql.bind.Pieces;
import turntable.sql.bind.RowSteps;
import turntable.sql.bind.WriteSteps;
import turntable.sql.parse.Parser;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Plan;
import turntable.sql.plan.SavedSources;
import turntable.sql.plan.SessionValues;
import turntable.sql.schema.GivenNames;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.Statement;
import turntable.sql.type.SqlType;

/** Engine A: PostgreSQL's dialect, run by the kernel. */
public record StandInA(Resources resources) implements QueryEngine {
  @Override
  public Compiled compile(PlanHash hash, StatementText text) {
    if (!(text instanceof StatementText.Postgres postgres)) {
      throw new IllegalStateException("engine A was sent another dialect");
    }
    if (!postgres.laterRules()) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE, "the proxy took engine A for one of an older release");
    }
    BoundStatement bound = SavedSources.split(bind(postgres));
    boolean differs = !PlanHash.of(bound).equals(hash);
    if (differs && (postgres.outline() == null || !postgres.outline().excuses(bound))) {
      throw new IllegalStateException("the statement means something else here than at the proxy");
    }
    Compiled compiled =
        KernelQuery.compile(bound.program(), bound.sources(), resources, (_, offer) -> offer);
    return new Compiled(compiled.program(), compiled.sources(), differs);
  }

  @Override
  public long version() {
    return Builds.of(Planner.class, Plan.class);
  }

  @Override
  public boolean computesElsewhere() {
    return false;
  }

  @Override
  public void close() {
    resources.close();
  }

  private static BoundStatement bind(StatementText.Postgres text) {
    if (text.piece() instanceof StatementText.Piece(int own, int index, Division division)) {
      StatementText.Postgres whole =
          new StatementText.Postgres(
              text.form(),
              text.searchPath(),
              text.names(),
              text.parameters().subList(0, own),
              null,
              null,
              text.laterRules());
      return Pieces.of(bindAsWritten(whole), division).sent().get(index);
    }
    SessionValues session = SessionValues.of(bindAsWritten(text));
    return session.asParameters(text.parameters().size() - session.parameterCount());
  }

  private static BoundStatement bindAsWritten(StatementText.Postgres text) {
    Namespace names = new GivenNames(text.names(), text.searchPath());
    return switch (text.form()) {
      case StatementText.Plain(String sql) ->
          Binder.bind((Statement.Plannable) Parser.parseStatement(sql), names, text.parameters());
      case StatementText.Step(String sql, int own, int index) ->
          step(
              (Statement.Plannable) Parser.parseStatement(sql),
              names,
              text.parameters().subList(0, own),
              index);
      case StatementText.CopyInto(Relation table, List<String> columns) ->
          Binder.bindCopy(table, columns, names);
      case StatementText.InsertInto(Relation table, String query) ->
          Binder.bindInsertInto(
              table, (Query) Parser.parseStatement(query), names, text.parameters());
    };
  }

  private static BoundStatement step(
      Statement.Plannable whole, Namespace names, List<SqlType> parameters, int index) {
    return WriteSteps.areNeeded(whole, names, parameters)
        ? WriteSteps.bind(whole, names, parameters).statement(index)
        : requireNonNull(RowSteps.bind((Query) whole, names, parameters).steps().get(index));
  }
}
