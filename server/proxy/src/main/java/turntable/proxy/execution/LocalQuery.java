package turntable.proxy.execution;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.TableHead;
import turntable.engineapi.StatementText;
import turntable.kernel.DataSource;
import turntable.kernel.Restriction;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.net.EagerThreads;
import turntable.proxy.dispatch.result.Result;
import turntable.proxy.dispatch.result.Result.Chunk;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.plan.Names;
import turntable.proxy.planning.Planning.Confirmed;
import turntable.proxy.rows.RowFormat;
import turntable.proxy.rows.RowReader;
import turntable.proxy.rows.RowSource;
import turntable.proxy.session.StatementContext;
import turntable.proxy.session.StatementHost;
import turntable.proxy.spi.SessionInfo;
import turntable.proxy.transaction.AdvisoryLocks;
import turntable.proxy.wire.Replies.Field;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.Binder;
import turntable.sql.function.ScalarFunction;
import turntable.sql.parse.Identifiers;
import turntable.sql.parse.Parser;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.plan.Source;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.Query;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;

/**
 * One read in the proxy's own kernel. The rows of any stored table in it come from an engine, at
 * the same read point.
 */
final class LocalQuery {
  private final StatementHost host;
  private final EngineCalls engines;
  private final Confirmed confirmed;
  private final StatementContext context;
  private final Map<Integer, DataSource> sources = new HashMap<>();

  LocalQuery(StatementHost host, EngineCalls engines, Confirmed confirmed) {
    this.host = host;
    this.engines = engines;
    this.confirmed = confirmed;
    this.context = host.environment(confirmed.point() == null ? null : confirmed.entries());
  }

  /** For one step of a query, which may run long after it was bound. */
  ValueRows step(List<@Nullable Object> arguments) {
    return values(arguments, following(new NewestLabels(context, host.transaction().entries())));
  }

  ValueRows values(List<@Nullable Object> arguments, Environment environment) {
    if (confirmed.plan().callsRoutines()) {
      PieceRun run = new PieceRun(host, engines, confirmed, arguments, environment);
      return run.open(requireNonNull(run.plan.bound().here().rows()), Map.of())
          .thenClosing(run::close);
    }
    if (confirmed.plan().needsProxy()) {
      EagerThreads.giveWay();
      if (!confirmed.plan().hasRunHere()) {
        AdvisoryLocks.requireEveryRowWanted(
            ((Program.Read<Plan>) confirmed.plan().bound().program()).query());
      }
      confirmed.plan().literals().readAtEachRun().forEach(this::resolveName);
    }
    IntFunction<DataSource> data = slot -> sources.computeIfAbsent(slot, this::source);
    BatchStream batches =
        confirmed
            .plan()
            .local(host.services().kernel(), slot -> data.apply(slot).estimatedRows())
            .open(data, arguments, environment);
    return ValueRows.of(batches);
  }

  private Environment following(Environment begun) {
    return confirmed.plan().hasEffects() ? new PresentSettings(begun, host) : begun;
  }

  /** Without fields, the rows come as values. */
  RowSource open(List<@Nullable Object> arguments, @Nullable List<Field> fields) {
    RowSource rows =
        values(arguments, following(context))
            .encoded(fields == null ? null : new RowFormat(fields, following(context)));
    // A statement whose table has been replaced can run again only before its first rows.
    return confirmed.plan().statement().tableIds().length > 0
            && confirmed.plan().bound().volatility() != ScalarFunction.Volatility.VOLATILE
        ? RowSource.started(rows, Long.MAX_VALUE)
        : rows;
  }

  /** A literal such as {@code 't'::regclass} must name something, even if no row needs it. */
  private void resolveName(Expr.Call call) {
    if (call.arguments().getFirst() instanceof Expr.Constant(String name, var _)) {
      try {
        call.function().body().apply(new Object[] {name}, context);
      } catch (SqlException e) {
        // What only PostgreSQL has is refused when a row needs it.
        if (e.state() != SqlState.FEATURE_NOT_SUPPORTED) {
          throw e;
        }
      }
    }
  }

  private DataSource source(int slot) {
    Relation relation = confirmed.plan().bound().relations().get(slot);
    return relation.definition() instanceof Definition.Table
        ? new StoredRows(relation, confirmed.plan().bound().sources().get(slot))
        : systemView(relation, host, context);
  }

  /**
   * The catalogs are tables like any other to a snapshot. Turntable's own views show the present.
   */
  static DataSource systemView(Relation view, StatementHost host, Environment context) {
    SessionInfo now = context.service(SessionInfo.class);
    return host.services()
        .system()
        .open(view, view.schema().equals("turntable") ? now : now.atSnapshot());
  }

  private final class StoredRows implements DataSource {
    private final Relation table;
    private final Source source;
    private final int ownColumns;

    StoredRows(Relation table, Source source) {
      this.table = table;
      this.source = source;
      this.ownColumns = ((Definition.Table) table.definition()).columns().size();
    }

    @Override
    public long estimatedRows() {
      TableHead head = requireNonNull(confirmed.point()).tables().get(table.id());
      return head == null ? Batches.ROWS : head.rows();
    }

    @Override
    public List<BatchStream> scan(int[] fields, List<Restriction> restrictions, int maxStreams) {
      String text = select(fields);
      Names names = host.names(confirmed.entries(), List.of(table));
      CachedPlan plan =
          new CachedPlan(
              new StatementText.Plain(text),
              Binder.bind((Query) Parser.parseStatement(text), names, List.of()),
              names);
      List<Boolean> binary = List.of(true);
      Result result =
          engines.dispatch(
              confirmed, plan.statement(), engines.invocation(List.of(), binary, null));
      RowFormat format = new RowFormat(Call.inFormats(plan.fields(), binary), context);
      List<SqlType> types = IntStream.of(fields).mapToObj(source.types()::get).toList();
      RowReader rows = new RowReader(RowSource.of(result));
      return List.of(
          new BatchStream() {
            @Override
            public @Nullable Batch next() {
              Chunk chunk = rows.read(Batches.ROWS);
              return chunk == null ? null : Batches.of(types, format.decode(chunk));
            }

            @Override
            public void close() {
              rows.close();
            }
          });
    }

    /** A read never shows row ids or stamps, so any value serves for them. */
    private String select(int[] fields) {
      String columns =
          IntStream.of(fields)
              .mapToObj(field ->
                  field < ownColumns ? Identifiers.quote(source.names().get(field)) : "0::bigint")
              .collect(Collectors.joining(", "));
      String order =
          source.key().stream()
              .filter(field -> field < ownColumns)
              .map(field -> "t." + Identifiers.quote(source.names().get(field)))
              .collect(Collectors.joining(", "));
      return "SELECT "
          + columns
          + " FROM "
          + Identifiers.quote(table.schema(), table.name())
          + " t"
          + (order.isEmpty() ? "" : " ORDER BY " + order);
    }
  }
}
