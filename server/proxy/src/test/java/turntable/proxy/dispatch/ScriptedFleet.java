package turntable.proxy.dispatch;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import turntable.catalog.LocalCatalog;
import turntable.catalog.api.Commit;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.IdSource;
import turntable.catalog.api.LockTrace;
import turntable.catalog.api.Member;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.Part;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.engineapi.Ending;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.Grant;
import turntable.engineapi.LockMode;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.engineapi.StagedPart;
import turntable.metadata.Mirror;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.RpcException;
import turntable.net.Transport;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.call.Runner;
import turntable.proxy.dispatch.result.Result;
import turntable.proxy.dispatch.retry.Cancellation;
import turntable.proxy.dispatch.statement.Statement;
import turntable.sql.bind.Binder;
import turntable.sql.parse.Parser;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.Statement.Plannable;
import turntable.sql.type.IntervalStyle;
import turntable.sql.type.SqlType;

/**
 * A real dispatcher and catalog around one table, with a writer "a" and a writer "b". They do as
 * they are asked, except where the test has scripted a fault.
 */
final class ScriptedFleet implements Transport {
  private static final long TABLE = 1_000_000;
  private static final long TENURE = 7;
  private static final byte[] NO_BYTES = {};

  /** Takes the place of one step. It is given what would have happened, to run or not. */
  interface Fault<T> extends Function<Supplier<T>, T> {}

  final Deque<Fault<Reply>> writeFaults = new ArrayDeque<>();
  final Deque<Fault<Reply>> sealFaults = new ArrayDeque<>();
  final Deque<Fault<Reply>> recallFaults = new ArrayDeque<>();
  final Deque<Fault<Outcome>> commitFaults = new ArrayDeque<>();

  /** Each write, seal and recall, with the node that got it. */
  final List<String> log = new ArrayList<>();

  final List<Request.Write> writes = new ArrayList<>();

  /** How the writers were told that transactions ended. */
  final Set<Long> finishedAt = new HashSet<>();

  boolean locksPassToB = true;

  private final LocalCatalog catalog =
      new LocalCatalog() {
        @Override
        public CompletableFuture<Outcome> commit(
            Commit commit, List<LockTrace> locks, Deadline deadline) {
          return completedFuture(
              step(commitFaults, () -> super.commit(commit, locks, deadline).join()));
        }
      };
  private final IdSource ids = new IdSource(catalog);
  final Dispatcher dispatcher =
      new FleetDispatcher(this, catalog, new Mirror(catalog), ids, new Address("proxy", 1));
  private final Statement update = bind("UPDATE t SET n = n + 1");

  ScriptedFleet() {
    join("a", Member.Role.ENGINE_A);
    join("b", Member.Role.ENGINE_B);
    Entry table =
        new Entry(
            new Entry.Name(Entry.Space.RELATION, 0, "t"), TABLE, Entry.Kind.TABLE, 0, NO_BYTES);
    Commit create =
        new Commit(newId(), List.of(), List.of(new EntryChange.Create(table, Engine.A)));
    catalog.commit(create, soon()).join();
  }

  /** Returns the count of rows that the client is told. */
  long update(Runner runner) {
    Invocation invocation =
        new Invocation(
            List.of(),
            List.of(),
            ZoneOffset.UTC,
            IntervalStyle.POSTGRES,
            0,
            0,
            null,
            new Cancellation(),
            null);
    try (Result result = runner.run(update, invocation, runner.readPoint(update.tableIds()))) {
      return result.count();
    }
  }

  /** How many updates have been committed. Each counts as one new row. */
  long committed() {
    return requireNonNull(point().tables().get(TABLE)).rows();
  }

  void flipToB(boolean force) {
    catalog.flip(newId(), new long[] {TABLE}, Engine.B, force, soon()).join();
  }

  /** Kills "a", whose place "a2" takes. Returns what its caller sees. */
  RpcException crash() {
    catalog.leave("a");
    join("a2", Member.Role.ENGINE_A);
    return new RpcException(RpcException.Reason.DISCONNECTED, "a has died");
  }

  private Reply answer(String node, Request request) {
    Engine engine = node.equals("b") ? Engine.B : Engine.A;
    return switch (request.work()) {
      case Request.Write write -> {
        log.add("write " + node);
        writes.add(write);
        yield step(writeFaults, () -> write(engine, write));
      }
      case Request.Seal seal -> {
        log.add("seal " + node);
        Part part = part(engine, seal.target().head(), seal.parts().getFirst().epoch());
        yield step(sealFaults, () -> new Reply.Sealed(ids.next(), part));
      }
      case Request.Recall _ -> {
        log.add("recall " + node);
        yield step(recallFaults, () -> new Reply.Written(1, Reply.Rows.NONE, null));
      }
      case Request.Reclaim reclaim ->
          locksPassToB || engine == Engine.A
              ? new Reply.Reclaimed(TENURE, reclaim.held().since(), reclaim.version())
              : new Reply.Again(Reply.Why.LOCK_LOST);
      default -> throw new AssertionError(request.summary());
    };
  }

  private Reply write(Engine engine, Request.Write write) {
    TableHead head = write.target().head();
    long epoch = head.route().epoch();
    CommitId id = write.ending() instanceof Ending.Commit commit ? commit.id() : null;
    if (id != null) {
      Commit commit = new Commit(id, List.of(part(engine, head, epoch)), List.of());
      Reply.Written answer = new Reply.Written(1, Reply.Rows.NONE, null);
      return switch (catalog.commit(commit, soon()).join()) {
        case Outcome.Committed _ -> answer;
        case Outcome.Rejected _ -> new Reply.Again(Reply.Why.OVERTAKEN);
        case Outcome.Unknown _ -> new Reply.InDoubt(answer);
      };
    }
    Grant grant =
        new Grant(
            write.step(),
            TENURE,
            LockMode.ROW_EXCLUSIVE,
            NO_BYTES,
            NO_BYTES,
            false,
            false,
            false,
            0);
    return new Reply.Written(
        1,
        Reply.Rows.NONE,
        new StagedPart(
            ids.next(),
            StagedPart.Kind.ROWS,
            epoch,
            head.version(),
            write.target().position(),
            new byte[1],
            NO_BYTES,
            1,
            "update",
            0,
            grant));
  }

  /** Each has a key of its own, so no conflict would hide a write that was applied twice. */
  private Part part(Engine engine, TableHead head, long computedEpoch) {
    return new Part(
        TABLE,
        engine,
        head.route().epoch(),
        computedEpoch,
        head.definedAt(),
        head.version(),
        0,
        0,
        new long[] {ids.next()},
        Long.MAX_VALUE,
        1,
        "update",
        0,
        new byte[1]);
  }

  private static <T> T step(Deque<Fault<T>> faults, Supplier<T> usual) {
    return faults.isEmpty() ? usual.get() : faults.remove().apply(usual);
  }

  @Override
  @SuppressWarnings("unchecked") // Each request's class has one class of reply.
  public <Q, R> CompletableFuture<R> call(
      Address to, Method<Q, R> method, Q request, Deadline deadline) {
    try {
      return completedFuture(
          (R)
              switch (request) {
                case Request run -> answer(to.host(), run);
                case EngineProtocol.Probe _ -> EngineProtocol.Progress.UNKNOWN;
                default -> {
                  send(to, method, request);
                  yield Method.NOTHING;
                }
              });
    } catch (RpcException failure) {
      return CompletableFuture.failedFuture(failure);
    }
  }

  @Override
  public <Q> void send(Address to, Method<Q, ?> method, Q request) {
    if (request instanceof EngineProtocol.Finish finish) {
      finishedAt.add(finish.position());
    }
  }

  @Override
  public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {}

  private void join(String name, Member.Role role) {
    catalog.join(new Member(name, role, new Address(name, 1), "", 1), () -> Long.MAX_VALUE);
  }

  private ReadPoint point() {
    return catalog.readPoint(new long[] {TABLE}, soon()).join();
  }

  private CommitId newId() {
    return new CommitId(point().position(), ids.next());
  }

  private static Deadline soon() {
    return Deadline.after(Duration.ofMinutes(1));
  }

  private static Statement bind(String text) {
    Definition.TableColumn column =
        new Definition.TableColumn(
            1, "n", SqlType.INT8, false, null, Definition.Identity.NONE, null);
    Namespace names =
        new Namespace() {
          @Override
          public Relation find(String schema, String name) {
            return new Relation(
                TABLE,
                schema,
                name,
                new Definition.Table(List.of(column), null, List.of(), List.of(), 2));
          }

          @Override
          public List<String> searchPath() {
            return List.of("public");
          }
        };
    return new Statement(
        text,
        names.searchPath(),
        Binder.bind((Plannable) Parser.parseStatement(text), names, List.of()));
  }
}
