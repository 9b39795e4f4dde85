package turntable.proxy.command;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import turntable.catalog.api.Entry;
import turntable.engineapi.LockMode;
import turntable.engineapi.StatementText;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.proxy.copy.CopyIn;
import turntable.proxy.copy.CopyOptions;
import turntable.proxy.copy.CopyOut;
import turntable.proxy.copy.ParquetCopy;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.dispatch.result.Result.Chunk;
import turntable.proxy.dispatch.retry.Reruns;
import turntable.proxy.execution.Answer;
import turntable.proxy.execution.Call;
import turntable.proxy.execution.Execution;
import turntable.proxy.execution.Executor;
import turntable.proxy.planning.Planned;
import turntable.proxy.planning.Planning;
import turntable.proxy.session.Session;
import turntable.proxy.session.StatementContext;
import turntable.proxy.settings.Options;
import turntable.proxy.transaction.PlaceInTransaction;
import turntable.proxy.wire.Connection;
import turntable.proxy.wire.Replies.Field;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.parse.Identifiers;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.sql.schema.Trigger;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.Statement;

/** COPY FROM STDIN and COPY TO STDOUT. Each returns the number of rows. */
final class CopyCommands {
  private final CommandContext context;
  private final Connection connection;
  private final Session session;
  private final Planning planning;
  private final Executor executor;

  CopyCommands(CommandContext context, Connection connection) {
    this.connection = connection;
    this.context = context;
    this.session = context.session();
    this.planning = context.planning();
    this.executor = context.executor();
  }

  long load(Statement.CopyFrom copy) {
    lock(copy.table(), LockMode.ROW_EXCLUSIVE);
    Editor editor = new Editor(workspace());
    Item item = editor.relation(copy.table());
    if (item.kind() != Entry.Kind.TABLE
        && item.partition() == null
        && !(item.kind() == Entry.Kind.VIEW
            && item.rel().triggered(false).contains(Trigger.Event.INSERT))) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "cannot copy to " + item.noun() + " \"" + item.name() + "\"");
    }
    Relation table = editor.entries().asRelation(item);
    List<Definition.TableColumn> columns = columns(item, copy.columns());
    Planned insert =
        planning.plan(
            new Planned.Recipe(
                new StatementText.CopyInto(
                    table, columns.stream().map(Definition.TableColumn::name).toList()),
                List.of(),
                List.of()));
    for (Statement.Option option : copy.options()) {
      if (option.name().startsWith("force_n")) {
        option.values().forEach(name -> Editor.column(item, name));
      }
    }
    CopyOptions options =
        CopyOptions.of(
            copy.options(), true, columns.stream().map(Definition.TableColumn::name).toList());
    // A trigger may yet fill an empty field, so only the writer can tell that it is missing.
    List<Definition.TableColumn> read =
        requireNonNull(insert.plan()).firesTriggers()
            ? columns.stream().map(CopyCommands::optional).toList()
            : columns;
    CopyIn rows =
        new CopyIn(
            connection,
            table.name(),
            read,
            options,
            new StatementContext(session),
            session.services().memory());
    try (rows;
        ParquetCopy file =
            options.parquet()
                ? new ParquetCopy(
                    rows,
                    table.name(),
                    columns,
                    !copy.columns().isEmpty(),
                    new StatementContext(session),
                    session.services().memory(),
                    session.services().kernel().disk())
                : null) {
      if (copy.options().stream()
          .anyMatch(option -> option.name().equals("freeze") && Options.flag(option))) {
        // PostgreSQL asks for the rows before it refuses.
        rows.invite();
        requireFreezable(item, editor);
      }
      return executor.count(
          Execution.of(
              insert,
              // Its rows cannot be read again, so it gains nothing by committing by itself.
              new Call(List.of(), null, PlaceInTransaction.FOLLOWED),
              new Execution.Load(file == null ? rows : file, false)));
    } catch (SqlException error) {
      throw rows.explain(error);
    }
  }

  private void requireFreezable(Item table, Editor editor) {
    if (table.partitioning() != null) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "cannot perform COPY FREEZE on a partitioned table");
    }
    if (!session
        .transaction()
        .staged()
        .isFresh(table.id(), name -> table.equals(editor.findRelation(name)))) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cannot perform COPY FREEZE because the table was not created or truncated in the current subtransaction");
    }
  }

  private static Definition.TableColumn optional(Definition.TableColumn column) {
    return new Definition.TableColumn(
        column.id(), column.name(), column.type(), false, null, Definition.Identity.NONE, null);
  }

  private SessionWorkspace workspace() {
    session.transaction().view().confirmedEntries();
    return new SessionWorkspace(context, List.of(), List.of());
  }

  /** The columns that are copied are those that the table has after any wait. */
  private void lock(QualifiedName name, LockMode mode) {
    Reruns.runUntilCurrent(() -> {
      SessionWorkspace workspace = workspace();
      Editor editor = new Editor(workspace);
      Item item = editor.systemRelation(name) == null ? editor.relation(name) : null;
      if (item != null && (item.kind() == Entry.Kind.TABLE || item.partition() != null)) {
        workspace.lock(PartitionTree.of(item, editor.entries()).table(), mode, false);
      }
    });
  }

  long unload(Statement.CopyTo copy, Call call) {
    PlaceInTransaction place = call.place();
    if (copy.table() != null) {
      lock(copy.table(), LockMode.ACCESS_SHARE);
      // The query must not give that lock up to start again.
      place = place.isAlone() ? PlaceInTransaction.LAST : place;
    }
    Planned query =
        copy.query() != null
            ? planning.planToRun(copy.query().text(), copy.query().tree(), List.of())
            : planning.plan(
                Planned.Recipe.of(select(requireNonNull(copy.table()), copy.columns()), List.of()));
    if (!query.parameters().isEmpty()) {
      throw new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $1");
    }
    planning.confirmAndFix(query);
    List<String> names = requireNonNull(query.fields()).stream().map(Field::name).toList();
    CopyOptions options = CopyOptions.of(copy.options(), false, names);
    // The export can still fail after the query has ended, so a write must not commit by itself.
    place = requireNonNull(query.plan()).writes() ? PlaceInTransaction.FOLLOWED : place;
    try (Answer answer =
        executor.run(query, new Call(List.of(), List.of(options.binary()), place))) {
      CopyOut out = new CopyOut(connection.replies(), names, options);
      long count = 0;
      for (Chunk chunk = answer.rows().next(); chunk != null; chunk = answer.rows().next()) {
        out.write(chunk.dataRows());
        count += chunk.rows();
      }
      out.finish();
      return count;
    }
  }

  static void requireNoCatalog(QualifiedName name, Editor editor) {
    if (editor.systemRelation(name) != null) {
      throw SqlException.unsupported("COPY of a system catalog without a query");
    }
  }

  private String select(QualifiedName name, List<String> columns) {
    Editor editor = new Editor(workspace());
    requireNoCatalog(name, editor);
    Item item = editor.relation(name);
    if ((item.kind() != Entry.Kind.TABLE && item.partition() == null)
        || item.partitioning() != null) {
      throw new SqlException(
              SqlState.WRONG_OBJECT_TYPE,
              "cannot copy from " + item.noun() + " \"" + item.name() + "\"")
          .with('H', "Try the COPY (SELECT ...) TO variant.");
    }
    return columns(item, columns).stream()
        .map(column -> Identifiers.quote(column.name()))
        .collect(Collectors.joining(", ", "SELECT ", " FROM " + editor.entries().sqlName(item)));
  }

  private static List<Definition.TableColumn> columns(Item table, List<String> names) {
    List<Definition.TableColumn> columns =
        names.isEmpty()
            ? Editor.columns(table).stream().filter(column -> !column.generated()).toList()
            : names.stream().map(name -> Editor.column(table, name)).toList();
    Set<String> seen = new HashSet<>();
    for (Definition.TableColumn column : columns) {
      if (!seen.add(column.name())) {
        throw new SqlException(
            SqlState.DUPLICATE_COLUMN, "column \"" + column.name() + "\" specified more than once");
      }
      if (column.generated()) {
        throw new SqlException(
                SqlState.INVALID_COLUMN_REFERENCE,
                "column \"" + column.name() + "\" is a generated column")
            .with('D', "Generated columns cannot be used in COPY.");
      }
    }
    return columns;
  }
}
