package turntable.engine.write;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.ReadPoint;
import turntable.engine.run.Execution;
import turntable.engine.run.Job;
import turntable.engine.run.PlannedQuery;
import turntable.engine.run.Services;
import turntable.engine.write.chain.Version;
import turntable.engine.write.lock.Locking;
import turntable.engine.write.lock.Locks;
import turntable.engine.write.lock.RowKey;
import turntable.engine.write.lock.Waiting;
import turntable.engine.write.lock.Waits;
import turntable.engine.write.seal.Sealing;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.engineapi.StagedPart;
import turntable.kernel.DataSource;
import turntable.kernel.MemorySource;
import turntable.net.Address;
import turntable.net.Transport;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.Program;
import turntable.sql.plan.Source;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.sql.type.SqlType;
import turntable.table.Change;
import turntable.table.Row;
import turntable.table.Snapshot;

/** The writer of every table that proxies send to this node. Its calls block. */
public final class Writer {
  public static final String LOCK = "lock";
  private static final Logger LOG = LoggerFactory.getLogger(Writer.class);

  private static final Locks.Region WHOLE_TABLE =
      new Locks.Region() {
        @Override
        public boolean covers(RowKey key) {
          return true;
        }

        @Override
        public boolean overlaps(Locks.Region other) {
          return true;
        }
      };

  private final Services services;
  private final Waits waits;
  private final RowMemory memory = new RowMemory(Runtime.getRuntime().maxMemory() / 3);
  private final Map<TableWriter.Key, TableWriter> tables = new ConcurrentHashMap<>();
  private final Map<Long, OpenTransaction> transactions = new ConcurrentHashMap<>();

  public Writer(Services services) {
    this.services = services;
    this.waits = new Waits(services);
  }

  public CompletableFuture<Reply> write(Job job, Request.Write request, Execution execution) {
    Relation table = execution.relation(programOf(execution).target());
    Definition.Table definition = (Definition.Table) table.definition();
    if (request.mode() == Request.Mode.ALONE || request.mode() == Request.Mode.REPLACE) {
      Changes changes = new Changes(services.tables(), table.id(), new Layout(definition));
      return new WriteRequest(start(job, request, execution, changes), null, memory).reply();
    }
    Locking locking = locking(job, request.step(), request.target(), definition);
    boolean keepLocks = false;
    try {
      WriteRun run = start(job, request, execution, locking.writer().changes());
      CompletableFuture<Reply> reply = new WriteRequest(run, locking, memory).reply();
      keepLocks = reply.getNow(null) instanceof Reply.Written written && written.staged() != null;
      return reply;
    } finally {
      if (!keepLocks && request.commitId() != null) {
        end(locking.transaction());
      } else if (!keepLocks) {
        locking.releaseStep();
      }
    }
  }

  private WriteRun start(Job job, Request.Write request, Execution execution, Changes changes) {
    Program.Write<PlannedQuery> program = programOf(execution);
    Execution.View target;
    if (request.mode() == Request.Mode.REPLACE) {
      // The stored rows may not be readable under the target's new definition.
      execution.loadTablesExcept(program.target());
      Snapshot empty = changes.only(List.of());
      target = new Execution.View(empty, empty, false);
    } else {
      execution.loadTables();
      target = execution.view(program.target());
    }
    return new WriteRun(
        services,
        job,
        request,
        execution,
        program,
        changes.layout(),
        changes,
        target,
        services.ids().next());
  }

  private static Program.Write<PlannedQuery> programOf(Execution execution) {
    return (Program.Write<PlannedQuery>) execution.statement().program();
  }

  public Reply lockTable(Job job, Request.LockTable request) {
    Locking locking = locking(job, request.step(), request.target(), request.definition());
    try {
      locking.transaction().noteTableLock();
      Version base = locking.claim(WHOLE_TABLE);
      return new Reply.Written(
          0,
          Reply.Rows.NONE,
          new StagedPart(
              services.ids().next(),
              StagedPart.Kind.TABLE_LOCK,
              request.target().head().route().epoch(),
              base.number(),
              base.position(),
              new byte[0],
              new byte[0],
              0,
              LOCK,
              0));
    } catch (RuntimeException failure) {
      locking.releaseStep();
      throw failure;
    }
  }

  public Reply seal(Job job, Request.Seal request) {
    Sealing sealing = new Sealing(services, request);
    if (request.target().head().definedAt() == 0) {
      return new Reply.Sealed(sealing.sealNew());
    }
    Locking locking = locking(job, request.step(), request.target(), request.before());
    try {
      return new Reply.Sealed(sealing.seal(locking));
    } catch (RuntimeException failure) {
      locking.writer().gate().leave(job.owner());
      throw failure;
    }
  }

  /** Reads a committed write's answer back from the table's history, where that holds all of it. */
  public Reply recall(Request.Recall request, Execution execution) {
    Program.Write<PlannedQuery> program = programOf(execution);
    Relation table = execution.relation(program.target());
    Layout layout = new Layout((Definition.Table) table.definition());
    Map<Long, Row> rows = new LinkedHashMap<>();
    new Changes(services.tables(), table.id(), layout)
        .visitBetween(
            request.version() - 1,
            new Version(request.version(), request.position()),
            row -> rows.merge(row.id(), row, (one, other) -> one.deleted() ? other : one));
    PlannedQuery returning = program.returning();
    if (returning == null) {
      return new Reply.Written(rows.size(), Reply.Rows.NONE, null);
    }
    List<SqlType> types =
        execution.statement().sources().stream()
            .filter(source -> source.role() == Source.Role.CHANGED)
            .findFirst()
            .orElseThrow()
            .types();
    if (types.size() != layout.columns()
        || (program.command() != Program.Command.INSERT
            && program.command() != Program.Command.UPDATE)) {
      throw new SqlException(
          SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
          "the statement was committed, but the rows that it returned were lost");
    }
    execution.loadTables();
    DataSource changed =
        MemorySource.ofRows(types, rows.values().stream().map(Row::values).toList());
    return new Reply.Written(
        rows.size(),
        execution.answer(
            execution.open(returning, Source.Role.CHANGED, changed), returning.types()),
        null);
  }

  private Locking locking(Job job, int step, Request.Target target, Definition.Table definition) {
    TableWriter.Key key = TableWriter.Key.of(target.head());
    TableWriter writer = tables.get(key);
    if (writer == null) {
      TableWriter made = new TableWriter(services, target, definition);
      writer = requireNonNullElse(tables.putIfAbsent(key, made), made);
    }
    writer.touch();
    writer.head().catchUp(Version.of(target));
    OpenTransaction transaction =
        transactions.computeIfAbsent(job.owner(), id -> new OpenTransaction(id, job.caller()));
    Locks.Holder holder = transaction.holderIn(writer);
    return new Locking(
        transaction, writer, holder, new Waiting(job, step, holder, writer.tableId(), waits));
  }

  public void release(EngineProtocol.Release release) {
    OpenTransaction transaction = transactions.get(release.transaction());
    if (transaction != null) {
      transaction.release(release.first(), release.last());
    }
  }

  /** Says at once, without blocking, that {@link #finish} is about to be called. */
  public void expectFinish(long owner) {
    OpenTransaction transaction = transactions.get(owner);
    if (transaction != null) {
      transaction.holders().values().forEach(Locks.Holder::leave);
    }
  }

  /**
   * Locks are freed only once the head shows what they guarded, so that the next holder builds on
   * it.
   */
  public void finish(EngineProtocol.Finish finish) {
    OpenTransaction transaction = transactions.get(finish.transaction());
    if (transaction == null) {
      return;
    }
    try {
      if (transaction.mayRedefine() && finish.position() != 0) {
        followCatalog(transaction);
        return;
      }
      for (TableWriter writer : transaction.holders().keySet()) {
        Long number = finish.versions().get(writer.tableId());
        if (number != null && !writer.locks().retired()) {
          Version version = new Version(number, finish.position());
          Change change = transaction.sealedChange(finish.commit(), writer);
          writer.head().settle();
          if (change != null) {
            writer.changes().committed(version, change);
          }
          writer.head().catchUp(version);
        }
      }
    } finally {
      end(transaction);
    }
  }

  /**
   * Ends a transaction whose proxy has gone, first making sure that its commit is no longer on its
   * way.
   */
  public void abandon(long owner) {
    OpenTransaction transaction = transactions.get(owner);
    if (transaction == null) {
      return;
    }
    try {
      CommitId commit = transaction.sealedAs();
      if (commit != null
          && services.catalog().resolve(commit, Services.catalogDeadline()).join()
              instanceof Outcome.Committed) {
        followCatalog(transaction);
      }
    } catch (RuntimeException failure) {
      LOG.debug("Freeing the locks of {} without knowing its outcome", owner, failure);
    } finally {
      end(transaction);
    }
  }

  private void followCatalog(OpenTransaction transaction) {
    Set<TableWriter> writers = transaction.holders().keySet();
    ReadPoint point =
        Transport.await(
            services
                .catalog()
                .readPoint(
                    writers.stream().mapToLong(TableWriter::tableId).toArray(),
                    Services.catalogDeadline()));
    writers.forEach(writer -> writer.follow(point));
  }

  private void end(OpenTransaction transaction) {
    transactions.remove(transaction.id(), transaction);
    transaction.end();
  }

  /** Tells of each transaction older than {@code age}, with its proxy. */
  public void forEachOpen(Duration age, BiConsumer<Address, Long> visitor) {
    for (OpenTransaction transaction : transactions.values()) {
      if (transaction.olderThan(age)) {
        visitor.accept(transaction.caller(), transaction.id());
      }
    }
  }

  /** The waits that have lasted more than a moment. */
  public EngineProtocol.LockWaits lockWaits() {
    return new EngineProtocol.LockWaits(List.copyOf(waits.byRequest().values()));
  }

  public void dropIdle() {
    tables.values().removeIf(TableWriter::idle);
    waits.deadlocks().dropExpired();
  }
}
