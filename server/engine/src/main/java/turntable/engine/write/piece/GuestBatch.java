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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Part;
import turntable.engine.run.AgainException;
import turntable.engine.run.Job;
import turntable.engine.write.lock.Holder;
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
 * links of this node's chains. They are links of its {@link GuestLine}, and their locks stay until
 * the leader has told the outcomes. The monitor guards the fields.
 */
final class GuestBatch {
  private final PieceContext context;
  private final BatchRuns batch;
  private final Map<Long, Arrival> pieces = new HashMap<>();
  private final SequencedMap<Long, PieceRun> runs = new LinkedHashMap<>();

  /** By piece, the shares that were sealed last. */
  private final Map<Long, List<PieceTable>> sealed = new LinkedHashMap<>();

  private final Map<Long, GuestLine> lines;

  /** Null before its first turn. A leader that names none has one for this batch alone. */
  private @Nullable GuestLine line;

  private long lineId;
  private boolean over;

  GuestBatch(PieceContext context, Map<Long, GuestLine> lines, long id) {
    this.context = context;
    this.lines = lines;
    this.batch = new BatchRuns(context, Loan.ofGuest(context, id));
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
    GuestLine joined = line != null ? line : join(turn);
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
      sealed.clear();
      batch.startOver();
      batch.serials().claimPrecedence(turn.pieces().size());
      for (Partnership.Entry entry : turn.pieces()) {
        runs.put(entry.id(), batch.next(arrivalOf(entry), Account.of(entry.leaders())));
      }
    }
    boolean seals = !batch.serials().hasGuessed();
    if (seals) {
      prepareToSeal();
    }
    Map<TableWriter, Long> linked = new HashMap<>();
    List<Account> accounts =
        runs.values().stream()
            .map(run -> run.account(seals && run.hasAnswers() ? seal(run, linked) : null))
            .toList();
    joined.noteSealed(id(), sealed.values().stream().flatMap(List::stream).toList());
    return new Partnership.Accounts(accounts, runsAgain, null, joined.isInTheWay());
  }

  private long id() {
    return batch.loan().batch();
  }

  private GuestLine join(Partnership.Turn turn) {
    lineId = turn.line() != 0 ? turn.line() : id();
    GuestLine joined =
        lines.compute(
            lineId,
            (_, open) -> {
              GuestLine found = open != null ? open : new GuestLine(context);
              found.join(batch.loan());
              return found;
            });
    line = joined;
    joined.noteSent(turn.follows());
    batch
        .loan()
        .borrowFrom(
            Stream.concat(turn.lenders().stream(), joined.batches().stream())
                .map(Holder::guestOf)
                .toList());
    batch.loan().follow(joined);
    return joined;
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
    List<PieceRun> answered = runs.values().stream().filter(PieceRun::hasAnswers).toList();
    answered.forEach(run -> run.tables().forEach(PieceTable::keepAllLocks));
    batch.prepareToCommit(answered);
    batch.loan().tables().forEach(table -> table.keepReads(context.services().ids()::next));
    batch.loan().tables().forEach(BorrowedTable::awaitCommitted);
  }

  /** {@code linked} counts the links that the earlier runs have got. */
  private Partnership.Seal seal(PieceRun run, Map<TableWriter, Long> linked) {
    boolean linksReads = lineId != id();
    List<PieceTable> tables =
        run.tables().stream()
            // Later batches of the line use this one's locks, so only a link keeps them behind it.
            .filter(table ->
                table.isWritten() || (linksReads && (table.restsOnLine() || table.guardsReads())))
            .toList();
    List<Part> parts = new ArrayList<>(tables.size());
    for (PieceTable table : tables) {
      GuestLine.Chain chain = requireNonNull(line).chainOf(table.writer());
      long before = linked.merge(table.writer(), 1L, Long::sum) - 1;
      parts.add(table.guestPart(chain.id(), chain.nextLink() + before));
    }
    if (!tables.isEmpty()) {
      sealed.put(run.arrival().request().id(), tables);
    }
    return new Partnership.Seal(
        parts,
        run.tables().stream().map(PieceTable::trace).toList(),
        run.requirements(),
        run.tables().stream().anyMatch(table -> !tables.contains(table) && table.restsOnLine()));
  }

  /**
   * Frees the locks, once the tables show what they guarded. Returns how many steps were committed.
   */
  synchronized long end(Partnership.End end) {
    if (over) {
      return 0;
    }
    over = true;
    long position = runs.isEmpty() ? 0 : EngineProtocol.Finish.IN_DOUBT;
    Map<Long, EngineProtocol.Made> newest = new HashMap<>();
    boolean whole = end.unsent();
    try {
      if (line != null && !end.unsent()) {
        if (end.inDoubt()) {
          line.forget(id(), false);
        }
        line.noteSent(id());
      }
      settleDraws(end);
      takeIn(end.commits())
          .forEach((writer, version) ->
              newest.put(writer.tableId(), new EngineProtocol.Made(version.number(), 0)));
      if (!end.inDoubt()) {
        whole |= sealed.isEmpty();
        position = end.commits().isEmpty() ? 0 : end.commits().getLast().position();
      }
    } finally {
      if (line != null) {
        line.forget(id(), whole);
      }
      batch.loan().finish(position, newest);
      lines.computeIfPresent(lineId, (_, open) -> open.leave(id()) ? null : open);
      pieces.values().forEach(piece -> piece.job().finish());
    }
    return end.commits().stream()
        .flatMap(made -> requireNonNull(pieces.get(made.id())).piece().steps().stream())
        .filter(Piece.Step::atPartner)
        .count();
  }

  /** A piece that has changed nothing commits too, and its client sees no value unless it has. */
  private void settleDraws(Partnership.End end) {
    Set<Long> made = end.commits().stream().map(Partnership.Made::id).collect(Collectors.toSet());
    runs.forEach((id, run) -> {
      if (end.inDoubt() || made.contains(id)) {
        batch.serials().keep(run);
      }
    });
    batch.serials().end();
  }

  /** Returns the last version that the commits gave each table. */
  private Map<TableWriter, Version> takeIn(List<Partnership.Made> commits) {
    Map<TableWriter, Version> newest = new HashMap<>();
    batch.loan().tables().forEach(table -> table.writer().head().settle());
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
    return newest;
  }
}
