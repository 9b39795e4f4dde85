package turntable.engineapi;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.TableHead;
import turntable.net.Address;
import turntable.net.Method;

/**
 * Writes by key that a proxy sends to their writer together. Each stands for the {@link Request}
 * that {@link #requestAt} gives, and is probed, cancelled and resolved as that would be. None waits
 * for a lock: it is sent back without effect.
 */
public record WriteBatch(
    long id,
    Address caller,
    List<ReadBatch.Manner> manners,
    List<Table> tables,
    List<Write> writes) {
  /** The cluster version from which every node knows these. */
  public static final int SINCE = 7;

  public static final Method<WriteBatch, Answers> RUN =
      Method.of("engine.writeBatch", WriteBatch.class, Answers.class).perLoop();

  public static final Method<EngineProtocol.Id, Answers> REST =
      Method.of("engine.restOfWriteBatch", EngineProtocol.Id.class, Answers.class).perLoop();

  /**
   * A table that some of the writes are for.
   *
   * @param encoded as in {@link Slots}
   * @param premises none if a read point that its writes waited for has confirmed their plans and
   *     given the target
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Table(byte[] encoded, Request.Target target, List<EntryChange> premises) {}

  /**
   * {@code table} and {@code manner} are places in the batch's lists. The rest is as in a {@link
   * Call}.
   *
   * @param slots how many the plan has, all with the one table
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Write(
      Ticket ticket,
      PlanHash plan,
      int table,
      int slots,
      long shape,
      byte[] parameters,
      List<Boolean> binary,
      int manner,
      int session,
      long transactionTime,
      long statementTime) {}

  /** Whose write it is, and how it ends. */
  public sealed interface Ticket {}

  /** The id's unique part is also that of the request, and of the owner of its locks. */
  public record Lone(CommitId commit) implements Ticket {}

  /** A step of a transaction, with all the parts that this has for the table so far. */
  public record Staged(long id, long owner, int step, List<StagedPart> parts) implements Ticket {}

  public record Answers(List<Answer> ready) implements BatchReply<Answer> {}

  public record Answer(int place, Reply reply) implements BatchReply.Placed {}

  public boolean isConfirmed(int place) {
    return tables.get(writes.get(place).table()).premises().isEmpty();
  }

  public Request requestAt(int place) {
    Write write = writes.get(place);
    Table table = tables.get(write.table());
    ReadBatch.Manner manner = manners.get(write.manner());
    TableHead head = table.target().head();
    long position = table.target().position();
    Staged step =
        switch (write.ticket()) {
          case Staged staged -> staged;
          case Lone(CommitId commit) -> new Staged(commit.unique(), commit.unique(), 1, List.of());
        };
    Call call =
        new Call(
            write.plan(),
            null,
            new Slots(List.of(table.encoded()), Collections.nCopies(write.slots(), 0)),
            write.shape(),
            write.parameters(),
            write.binary(),
            false,
            manner.zone(),
            write.transactionTime(),
            write.statementTime(),
            position,
            Map.of(),
            List.of(),
            List.of(new Call.Table(head.id(), head.version(), position, 0, step.parts())),
            List.of(),
            0,
            manner.intervalStyle(),
            null);
    return new Request(
        step.id(),
        step.owner(),
        caller,
        new KeyedWrite(
            new Request.Attempt(call, table.target(), position, step.step()),
            table.premises(),
            write.ticket() instanceof Lone(CommitId commit)
                ? new Ending.Commit(commit)
                : Ending.STAGE),
        new Terms(
            0,
            manner.memoryBytes(),
            null,
            0,
            write.session(),
            Terms.NEVER_BATCH,
            0,
            manner.share()));
  }
}
