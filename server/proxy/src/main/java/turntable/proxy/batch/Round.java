package turntable.proxy.batch;

import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.ReadPoint;
import turntable.net.Strand;
import turntable.net.TimeLimits;
import turntable.proxy.dispatch.fleet.BatchExchange;
import turntable.proxy.dispatch.fleet.Exchange;
import turntable.proxy.dispatch.read.BatchLinks;
import turntable.proxy.session.Session;

/**
 * Takes the requests that have come to one network thread through each stage together: reading,
 * admission, one read point, and one batch for each engine node. Only its strand uses it.
 */
final class Round {
  /** The general path knows what to do about a catalog or a store that takes longer. */
  private static final long LONGEST_NANOS = Duration.ofSeconds(1).toNanos();

  /** Given back, a read that others queue behind would go to the end of their line. */
  private static final long LONGEST_IN_A_CROWD_NANOS = Duration.ofSeconds(3).toNanos();

  /** A tick should find it slow before its place lapses, and lets the next one in. */
  private static final long SLOW_NANOS = Exchange.SLICE_NANOS - Strand.TICK.toNanos();

  /** After this a statement is refused, while it would still have had time for its work. */
  private static final long LONGEST_QUEUED_NANOS = TimeLimits.MEMORY.toNanos();

  /** Statements that have begun together. */
  private record Group(List<BatchedStatement> statements, long since) {}

  private final Batches batches;
  private final BatchLinks links;
  private final Strand strand;
  private final boolean urgent;
  private final ReadSender reads;
  private final WriteSender writes;
  private final BriefWork brief = new BriefWork();

  private List<Desk> arrived = new ArrayList<>();
  private List<BatchedStatement> admitted = new ArrayList<>();
  private boolean isAsked;

  private final Set<BatchedStatement> queued = new LinkedHashSet<>();
  private final List<Group> groups = new ArrayList<>();
  private final List<BatchExchange<?, ?>> exchanges = new ArrayList<>();
  private final List<BatchedCommit> commits = new ArrayList<>();
  private boolean isTicking;

  /** A round that is {@code urgent} begins at once, however its loop is paced. */
  Round(Batches batches, Strand strand, boolean urgent) {
    this.urgent = urgent;
    this.batches = batches;
    this.links = batches.links;
    this.strand = strand;
    this.reads = new ReadSender(this, batches, strand);
    this.writes = new WriteSender(this, links, strand);
  }

  /** From any thread, for a session that has been borrowed. */
  void welcome(Desk desk) {
    strand.execute(() -> add(desk));
  }

  private void add(Desk desk) {
    arrived.add(desk);
    askForRound();
  }

  private void askForRound() {
    if (!isAsked) {
      isAsked = true;
      if (urgent) {
        strand.execute(this::begin);
      } else {
        strand.atNextRound(this::begin);
      }
    }
  }

  private void begin() {
    List<Desk> desks = arrived;
    arrived = new ArrayList<>();
    for (Desk desk : desks) {
      Strand.runApart(() -> read(desk));
    }
    isAsked = false;
    List<BatchedStatement> statements = admitted;
    admitted = new ArrayList<>();
    statements.removeIf(statement -> statement.hasEnded);
    if (links.anyReadIsSlow()) {
      statements.removeIf(this::waitsForItsLike);
    }
    if (!statements.isEmpty()) {
      // First, so that they are given back in time whatever else goes wrong.
      groups.add(new Group(statements, System.nanoTime()));
      keepTicking();
      start(statements);
    }
  }

  private void read(Desk desk) {
    BatchedStatement statement = desk.read(brief);
    if (statement != null) {
      step(statement, this::admit);
    }
  }

  /** Whatever goes wrong with one statement is its own. */
  <S extends BatchedStatement> void step(S statement, Consumer<S> work) {
    if (statement.hasEnded) {
      return;
    }
    try {
      work.accept(statement);
    } catch (RuntimeException | StackOverflowError failure) {
      Miss reason = Desk.reasonFor(failure);
      if (!statement.hasEnded) {
        statement.giveBack(reason, false);
        return;
      }
    }
    if (statement.hasEnded) {
      statement.leavePlace();
      goOnWith(statement.desk);
    }
  }

  private void admit(BatchedStatement statement) {
    Session session = statement.desk.session;
    statement.desk.arrive(statement.request);
    // Others may be waiting for a transaction's locks, so it never queues.
    if (session.transaction().mayHoldLocks()) {
      admitted.add(statement);
      return;
    }
    Turn turn = new Turn(statement);
    turn.place = batches.reception.arrive(session.share(), () -> strand.execute(turn::decide));
    if (turn.place.isAdmitted()) {
      turn.decide();
    } else {
      queued.add(statement);
      keepTicking();
    }
  }

  /** A statement's wait for a place. */
  private final class Turn {
    private final BatchedStatement statement;
    private Reception.@Nullable Place place;

    Turn(BatchedStatement statement) {
      this.statement = statement;
    }

    void decide() {
      Reception.Place given = place;
      place = null;
      if (given == null) {
        return;
      }
      if (!queued.isEmpty()) {
        queued.remove(statement);
      }
      if (statement.hasEnded) {
        given.leave();
      } else if (given.isAdmitted()) {
        statement.place = given;
        admitted.add(statement);
        askForRound();
      } else {
        statement.giveBack(Miss.TROUBLE, true);
      }
    }
  }

  /** It waits here, since the general path would make an overload dearer. */
  private boolean waitsForItsLike(BatchedStatement statement) {
    CompletionStage<?> turn = statement.queueBehindItsLike();
    if (turn == null) {
      return false;
    }
    queued.add(statement);
    keepTicking();
    var _ =
        turn.thenRunAsync(
            () -> {
              queued.remove(statement);
              admitted.add(statement);
              askForRound();
            },
            strand);
    return true;
  }

  private void start(List<BatchedStatement> statements) {
    boolean mayStartEarly = links.mayStartEarly(strand);
    LongSet asked = new LongLinkedOpenHashSet(statements.size());
    List<BatchedStatement> asking = new ArrayList<>(statements.size());
    for (BatchedStatement each : statements) {
      step(
          each,
          statement -> {
            boolean asks =
                switch (statement) {
                  case BatchedRead read -> reads.start(read, mayStartEarly, asked);
                  case BatchedWrite write -> writes.start(write, asked);
                };
            if (asks) {
              asking.add(statement);
            }
          });
    }
    if (!asking.isEmpty()) {
      askForPoint(asking, asked);
    }
    send();
  }

  private void askForPoint(List<BatchedStatement> statements, LongSet asked) {
    var _ =
        links
            .readPoint(asked.toLongArray())
            .whenCompleteAsync((point, _) -> confirm(statements, point), strand);
  }

  /** For a write that needs a later read point than its first. */
  void askAgain(BatchedWrite write) {
    LongSet asked = new LongArraySet();
    boolean _ = write.ask(asked);
    askForPoint(List.of(write), asked);
  }

  private void confirm(List<BatchedStatement> statements, @Nullable ReadPoint point) {
    for (BatchedStatement each : statements) {
      step(
          each,
          statement -> {
            if (point == null || statement.isStaleAt(point)) {
              throw new MissedException(point == null ? Miss.TROUBLE : Miss.DEFINITIONS);
            }
            statement.confirm(point);
            switch (statement) {
              case BatchedRead read -> reads.goOn(read);
              case BatchedWrite write -> writes.goOn(write);
            }
          });
    }
    send();
  }

  /** Has the commit answered once its outcome comes. */
  void await(BatchedCommit commit, Desk desk) {
    commits.add(commit);
    keepTicking();
    var _ =
        commit
            .outcome()
            .whenCompleteAsync(
                (_, _) -> {
                  if (commit.takeOutcome()) {
                    goOnWith(desk);
                  }
                },
                strand);
  }

  private static void goOnWith(Desk desk) {
    if (desk.hasMore()) {
      desk.round().add(desk);
    }
  }

  private void send() {
    writes.send();
    reads.send();
  }

  /** Has the exchange tended until it ends. */
  void watch(BatchExchange<?, ?> exchange) {
    exchanges.add(exchange);
    keepTicking();
  }

  private void keepTicking() {
    if (!isTicking) {
      isTicking = true;
      strand.afterTick(this::tick);
    }
  }

  /** Gives back the statements that are cancelled or overdue, or whose node is silent. */
  private void tick() {
    Strand.runApart(() -> exchanges.removeIf(BatchExchange::tend));
    long now = System.nanoTime();
    Strand.runApart(() -> commits.removeIf(commit -> commit.tend(now)));
    Strand.runApart(() -> tendStatements(now));
    isTicking = false;
    if (!(exchanges.isEmpty() && commits.isEmpty() && queued.isEmpty() && groups.isEmpty())) {
      keepTicking();
    }
  }

  private void tendStatements(long now) {
    queued.removeIf(statement -> {
      if (!statement.hasEnded
          && (statement.nanosAt(now) > LONGEST_QUEUED_NANOS || statement.isLateAt(now))) {
        statement.giveBack(Miss.TROUBLE, true);
      }
      return endsFor(statement, now, false);
    });
    groups.removeIf(group -> {
      group
          .statements()
          .removeIf(
              statement -> endsFor(statement, now, isOverdue(statement, now - group.since())));
      if (now - group.since() > SLOW_NANOS) {
        group.statements().forEach(BatchedStatement::noteSlow);
      }
      return group.statements().isEmpty();
    });
  }

  private static boolean isOverdue(BatchedStatement statement, long nanos) {
    return nanos > LONGEST_NANOS && (nanos > LONGEST_IN_A_CROWD_NANOS || !statement.leadsACrowd());
  }

  /** Returns whether it has ended, now or before. */
  private boolean endsFor(BatchedStatement statement, long now, boolean overdue) {
    if (!statement.hasEnded && (statement.isCancelled(now) || overdue || statement.isLateAt(now))) {
      statement.giveBack(Miss.TROUBLE, false);
    }
    return statement.hasEnded;
  }
}
