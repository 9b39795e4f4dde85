package turntable.engine.write.piece;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import turntable.catalog.api.Part;
import turntable.engine.run.AgainException;
import turntable.engine.run.Job;
import turntable.engine.write.lock.Places;
import turntable.engine.write.lock.Waiting;
import turntable.engine.write.rows.Version;
import turntable.engine.write.table.TableWriter;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.Partnership;
import turntable.engineapi.Partnership.Account;
import turntable.engineapi.Piece;
import turntable.engineapi.Request;
import turntable.engineapi.Terms;
import turntable.net.Deadline;

/**
 * This node's part in a batch that another leads. The leader sends the commits, so they cannot be
 * links of this node's chains. They have a chain of their own in each table, and their locks stay
 * until the leader has told the outcomes. The monitor guards the fields.
 */
final class GuestBatch {
  /** A chain that is passed from one batch to the next, as the catalog remembers only a few. */
  record GuestChain(long id, long nextLink) {}

  private final PieceContext context;
  private final BatchRuns batch;
  private final Map<Long, Arrival> pieces = new HashMap<>();
  private final SequencedMap<Long, PieceRun> runs = new LinkedHashMap<>();

  /** By piece, the shares that were sealed last. */
  private final Map<Long, List<PieceTable>> sealed = new HashMap<>();

  private final Map<TableWriter, GuestChain> chainsAtStart = new HashMap<>();
  private final Map<TableWriter, GuestChain> chains = new HashMap<>();
  private boolean over;

  GuestBatch(PieceContext context, long id) {
    this.context = context;
    this.batch = new BatchRuns(context, new Loan(context, id, null));
  }

  /** It takes no monitor, so that the batch's end can interrupt it. */
  void await(Partnership.Await wish) {
    Piece piece = ((Request.RunPiece) wish.waiter().work()).piece();
    TableWriter writer = context.writerOf(piece.table(wish.lock().tableId()));
    Job job =
        batch
            .loan()
            .standIn(
                wish.waiter(),
                Terms.NONE.withLockTimeoutAtMost((int) Partnership.LONGEST_WAIT.toMillis()));
    Request waiter = wish.waiter();
    Deadline patience = Deadline.after(Duration.ofNanos(waiter.patienceNanos()));
    Waiting waiting =
        context.waits().unlisted(job, wish.holdsOthers(), PieceWaiting.spentNanos(waiter));
    Loan loan = batch.loan();
    loan.holderIn(writer).waitFor(List.of(), System.nanoTime() - wish.seniorityNanos());
    loan.await(
        Need.Here.of(wish.lock(), writer),
        new PieceWaiting(waiter, patience::remainingNanos, waiting));
  }

  synchronized Partnership.Accounts take(Partnership.Turn turn) {
    if (over || (turn.draws() && runs.isEmpty())) {
      throw AgainException.overtaken();
    }
    batch.loan().borrowFrom(turn.lenders());
    if (turn.drawn()) {
      batch.loan().noteDraw();
    }
    boolean runsAgain =
        !turn.draws()
            || !batch
                .serials()
                .drawGuessed(() -> batch.premisesOfDraws(runs.values()))
                .getAsBoolean();
    if (runsAgain) {
      runs.clear();
      batch.startOver();
      for (Partnership.Entry entry : turn.pieces()) {
        runs.put(entry.id(), batch.next(arrivalOf(entry), Account.of(entry.leaders())));
      }
    }
    boolean seals = !batch.serials().hasGuessed();
    if (seals) {
      prepareToSeal();
    }
    return new Partnership.Accounts(
        runs.values().stream()
            .map(run -> run.account(seals && run.hasAnswers() ? seal(run) : null))
            .toList(),
        runsAgain,
        null);
  }

  private Arrival arrivalOf(Partnership.Entry entry) {
    Request request = entry.request();
    if (request != null) {
      Arrival arrived = new Arrival(new Job(request), request, context, true);
      arrived.forEachPlaces(Places::takeAll);
      pieces.put(entry.id(), arrived);
    }
    Arrival piece = pieces.get(entry.id());
    if (piece == null) {
      throw AgainException.overtaken();
    }
    return piece;
  }

  private void prepareToSeal() {
    sealed.clear();
    chains.clear();
    List<PieceRun> answered = runs.values().stream().filter(PieceRun::hasAnswers).toList();
    answered.forEach(run -> run.tables().forEach(PieceTable::keepAllLocks));
    batch.prepareToCommit(answered);
    batch.loan().tables().forEach(table -> table.keepReads(context.services().ids()::next));
    batch.loan().tables().forEach(BorrowedTable::awaitCommitted);
  }

  private Partnership.Seal seal(PieceRun run) {
    List<PieceTable> tables = run.tables().stream().filter(PieceTable::isWritten).toList();
    List<Part> parts = new ArrayList<>(tables.size());
    for (PieceTable table : tables) {
      GuestChain chain =
          chains.computeIfAbsent(
              table.writer(),
              writer -> chainsAtStart.computeIfAbsent(writer, context::takeGuestChain));
      chains.put(table.writer(), new GuestChain(chain.id(), chain.nextLink() + 1));
      parts.add(table.guestPart(chain.id(), chain.nextLink()));
    }
    if (!tables.isEmpty()) {
      sealed.put(run.arrival().request().id(), tables);
    }
    return new Partnership.Seal(
        parts,
        run.tables().stream().map(PieceTable::trace).toList(),
        run.requirements(),
        run.tables().stream().anyMatch(table -> !table.isWritten() && table.restsOnBatch()));
  }

  /**
   * Frees the locks, once the tables show what they guarded. Returns how many steps were committed.
   */
  synchronized long end(Partnership.End end) {
    over = true;
    long position = runs.isEmpty() ? 0 : EngineProtocol.Finish.IN_DOUBT;
    Map<Long, EngineProtocol.Made> newest = new HashMap<>();
    try {
      settleDraws(end);
      takeIn(end.commits())
          .forEach((writer, version) ->
              newest.put(writer.tableId(), new EngineProtocol.Made(version.number(), 0)));
      if (!end.inDoubt()) {
        position = end.commits().isEmpty() ? 0 : end.commits().getLast().position();
      }
    } finally {
      batch.loan().finish(position, newest);
      pieces.values().forEach(piece -> piece.job().finish());
    }
    return end.commits().stream()
        .flatMap(made -> requireNonNull(pieces.get(made.id())).piece().steps().stream())
        .filter(Piece.Step::atPartner)
        .count();
  }

  /** The leader says nothing of a piece that wrote nothing, so that one's values stay drawn. */
  private void settleDraws(Partnership.End end) {
    Set<Long> made = end.commits().stream().map(Partnership.Made::id).collect(Collectors.toSet());
    runs.forEach((id, run) -> {
      if (end.inDoubt() || made.contains(id) || !sealed.containsKey(id)) {
        batch.serials().keep(run);
      }
    });
    batch.serials().end();
  }

  /** Returns the last version that the commits gave each table. */
  private Map<TableWriter, Version> takeIn(List<Partnership.Made> commits) {
    Map<TableWriter, Version> newest = new HashMap<>();
    chains.keySet().forEach(writer -> writer.head().settle());
    for (Partnership.Made made : commits) {
      List<PieceTable> tables = Objects.requireNonNullElse(sealed.remove(made.id()), List.of());
      for (int i = 0; i < tables.size(); i++) {
        TableWriter writer = tables.get(i).writer();
        Version version = new Version(made.versions()[i], made.position());
        writer.changes().committed(version, tables.get(i).change());
        newest.put(writer, version);
      }
    }
    newest.forEach((writer, version) -> writer.head().catchUp(version));
    if (sealed.isEmpty()) {
      context.guestChains().putAll(chains);
    }
    return newest;
  }
}
