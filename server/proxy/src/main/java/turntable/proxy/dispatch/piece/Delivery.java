package turntable.proxy.dispatch.piece;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Engine;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.Member;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.engineapi.Call;
import turntable.engineapi.Piece;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.engineapi.Terms;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.Premises;
import turntable.net.Address;
import turntable.net.RpcException;
import turntable.proxy.dispatch.call.CallBasis;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.fleet.Exchange;
import turntable.proxy.dispatch.fleet.Links;
import turntable.proxy.dispatch.retry.Cancellation;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.dispatch.staged.StagedTable;
import turntable.proxy.dispatch.statement.Shipment;
import turntable.proxy.dispatch.statement.Statement;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;

/** One attempt to have a piece committed, which leaves no doubt about that or throws 08007. */
public final class Delivery {
  /** How it ended. */
  public sealed interface Receipt {}

  /** The piece has run. Unless it is {@code committed}, it changed nothing. */
  public record Answered(Reply.Ran answers, boolean committed) implements Receipt {}

  /** It has had no effect. */
  public record Returned(Reply.Why why) implements Receipt {}

  /**
   * What a piece's transaction is like, as in {@link Piece}.
   *
   * @param readersLocks the conditions under which its earlier reads have kept their locks
   */
  public record Manner(boolean undone, boolean isolated, List<EntryChange> readersLocks) {
    private Piece pieceOf(
        Premises premises,
        List<Piece.Table> tables,
        List<Piece.Step> steps,
        @Nullable Address partner) {
      List<EntryChange> conditions = new ArrayList<>(premises.conditions());
      conditions.addAll(readersLocks);
      return new Piece(
          conditions, tables, steps, partner, undone, isolated, !readersLocks.isEmpty());
    }
  }

  private record Sent(Statement statement, Invocation invocation) {}

  private final Links links;
  private final WarmUpCopies warmUp;
  private final List<Sent> sent = new ArrayList<>();
  private final Map<Long, AtomicReference<Reply.@Nullable Ran>> foretold;
  private final Map<Long, Member> writers;
  private final Member leader;
  private final List<Request.Target> targets;
  private final @Nullable ReadPoint confirmed;
  private final List<Runnable> notesOfTexts = new ArrayList<>();
  private boolean lostItsTurn;

  Delivery(
      Links links,
      WarmUpCopies warmUp,
      Map<Long, AtomicReference<Reply.@Nullable Ran>> foretold,
      Map<Long, Member> writers,
      long lead,
      List<Request.Target> targets,
      @Nullable ReadPoint confirmed) {
    this.links = links;
    this.warmUp = warmUp;
    this.foretold = foretold;
    this.writers = writers;
    this.leader = requireNonNull(writers.get(lead));
    this.targets = targets;
    this.confirmed = confirmed;
  }

  /** For a piece whose earlier attempts took long. It then passes those that came since. */
  public void noteLostTurn() {
    lostItsTurn = true;
  }

  /** The writer of its target, or of a table that it reads. */
  public Member nodeFor(Statement statement) {
    Relation target = statement.target();
    long[] tables = statement.tableIds();
    return tables.length == 0
        ? leader
        : requireNonNull(writers.get(target != null ? target.id() : tables[0]));
  }

  public Engine engineFor(Statement statement) {
    return nodeFor(statement).role() == Member.Role.ENGINE_A ? Engine.A : Engine.B;
  }

  public boolean isAtPartner(Statement statement) {
    return !nodeFor(statement).equals(leader);
  }

  /** Null if the tables' routes are only remembered. */
  public @Nullable ReadPoint confirmed() {
    return confirmed;
  }

  /** The tables as they were last seen, beside entries that are this new. */
  public ReadPoint assumed(long definitionsAt) {
    Map<Long, TableHead> heads = new HashMap<>();
    targets.forEach(target -> heads.put(target.head().id(), target.head()));
    return new ReadPoint(position(), definitionsAt, heads);
  }

  /** The commit's conditions settle it, but rows must never be read under the wrong definition. */
  public boolean mayHave(long[] tableIds, Entries entries) {
    return Arrays.equals(
            tableIds, targets.stream().mapToLong(target -> target.head().id()).toArray())
        && targets.stream()
            .allMatch(target -> {
              Item table = entries.byId(target.head().id());
              return table != null
                  && target.head().definedAt() <= table.entry().definedAt()
                  && table.entry().definedAt() <= target.position();
            });
  }

  private long position() {
    return targets.stream().mapToLong(Request.Target::position).max().orElseThrow();
  }

  /** Null if the engine has no form of the statement. With {@code resend} it carries its text. */
  public @Nullable Call callOf(Statement statement, Invocation invocation, boolean resend) {
    Shipment shipment =
        engineFor(statement) == Engine.A
            ? links.shipments().forA(statement)
            : links.shipments().forB(statement, invocation.zone()).shipment();
    if (shipment == null) {
      return null;
    }
    Member writer = nodeFor(statement);
    sent.add(new Sent(statement, invocation));
    notesOfTexts.add(() -> shipment.noteCachedOn(writer));
    // The writer has the tables' newest rows, so the call names no versions.
    ReadPoint none = new ReadPoint(targets.getFirst().position(), 0, Map.of());
    return CallBasis.of(none).callWithoutTables(statement, shipment, invocation, writer, resend);
  }

  /** {@code entries} must have the tables' definitions as of any confirmed read point. */
  public Receipt send(
      List<Piece.Step> steps,
      Manner manner,
      Premises premises,
      Entries entries,
      Cancellation cancellation) {
    List<Piece.Table> tables = new ArrayList<>(targets.size());
    Address partner = null;
    for (Request.Target target : targets) {
      Member writer = requireNonNull(writers.get(target.head().id()));
      partner = writer.equals(leader) ? partner : writer.address();
      Definition.Table definition = confirmed == null ? null : definitionOf(target, entries);
      tables.add(new Piece.Table(target, definition, !writer.equals(leader)));
    }
    long id = links.newId();
    AtomicReference<Reply.@Nullable Ran> answers = new AtomicReference<>();
    try (RetryBudget budget = RetryBudget.resume()) {
      budget.requireTimeToCommit();
      foretold.put(id, answers);
      links.open().open(id, position(), budget);
      Request.RunPiece request =
          new Request.RunPiece(
              new CommitId(Math.max(position(), links.positions().fresh()), id),
              manner.pieceOf(premises, tables, steps, partner),
              lostItsTurn);
      Reply reply = exchange(request, cancellation, budget);
      if (reply instanceof Reply.Again(Reply.Why why)) {
        return new Returned(why);
      }
      notesOfTexts.forEach(Runnable::run);
      if (partner == null) {
        warmUp.offer(targets.getFirst().head(), node -> copyFor(node, request, entries));
      }
      return switch (reply) {
        case Reply.Ran ran -> new Answered(ran, false);
        case Reply.Written _ ->
            new Answered(Objects.requireNonNullElseGet(answers.get(), () -> usualFor(steps)), true);
        default -> throw Exchange.errorOf(reply, cancellation);
      };
    } finally {
      foretold.remove(id);
      links.open().close(id);
    }
  }

  private static Definition.Table definitionOf(Request.Target target, Entries entries) {
    return StagedTable.definitionOf(
        entries.asRelation(requireNonNull(entries.byId(target.head().id()))));
  }

  /** The same piece for a node of the other engine. Null if that has no form of it. */
  private @Nullable Request copyFor(Member node, Request.RunPiece work, Entries entries) {
    Map<Long, Member> there = new HashMap<>(writers);
    there.replaceAll((_, _) -> node);
    Delivery other =
        new Delivery(links, warmUp, foretold, there, targets.getFirst().head().id(), targets, null);
    List<Piece.Step> steps = new ArrayList<>();
    for (Sent each : sent) {
      Call call = other.callOf(each.statement(), each.invocation(), false);
      if (call == null) {
        return null;
      }
      steps.add(work.piece().steps().get(steps.size()).with(call));
    }
    other.notesOfTexts.forEach(Runnable::run);
    List<Piece.Table> tables =
        targets.stream()
            .map(target -> new Piece.Table(target, definitionOf(target, entries), false))
            .toList();
    long id = work.id().unique();
    return new Request(
        id,
        id,
        links.self(),
        new Request.RunPiece(
            work.id(),
            new Piece(work.piece().premises(), tables, steps, null, false, false, false)),
        Terms.NONE);
  }

  private static Reply.Ran usualFor(List<Piece.Step> steps) {
    return new Reply.Ran(
        steps.stream().filter(Piece.Step::answers).map(_ -> Piece.Answer.USUAL).toList(),
        null,
        List.of(),
        null,
        null);
  }

  private Reply exchange(Request.RunPiece work, Cancellation cancellation, RetryBudget budget) {
    long id = work.id().unique();
    Exchange exchange =
        Exchange.start(
            links,
            leader,
            new Request(
                id,
                id,
                links.self(),
                work,
                cancellation.terms(),
                budget.deadline().remainingNanos()));
    try {
      Reply reply = exchange.await(cancellation, budget);
      if (!(reply instanceof Reply.InDoubt)) {
        return reply;
      }
    } catch (RpcException failure) {
      if (exchange.leavesCommit() || failure.reason() == RpcException.Reason.NOT_SENT) {
        return new Reply.Again(Reply.Why.UNAVAILABLE);
      }
    }
    return links.resolve(exchange.renewed(work.id()), budget) instanceof Outcome.Committed
        ? new Reply.Written(0, Reply.Rows.NONE, null)
        : new Reply.Again(Reply.Why.UNAVAILABLE);
  }
}
