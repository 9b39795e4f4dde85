package turntable.engine.write.piece;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.Job;
import turntable.engine.write.lock.Holder;
import turntable.engine.write.lock.Waiting;
import turntable.engine.write.table.Locking;
import turntable.engine.write.table.OpenTransaction;
import turntable.engine.write.table.TableWriter;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.LockMode;
import turntable.engineapi.Request;
import turntable.engineapi.Terms;
import turntable.net.Address;

/** Locks that are held for pieces, under an owner of this node's own. */
final class Loan {
  /** Which further locks a batch gets. */
  enum Reach {
    ALL,
    /** Values have been drawn. A stored row's last holder may have drawn later ones. */
    NEW_KEYS,
    /** It seems to get every lock, and takes none. */
    PRETENDED,
    /** It seems to get those on keys that are free, and takes none. */
    TRIED
  }

  private static final int STEP = 1;

  /** It leaves room for the time that is excused. */
  private static final long ENDLESS_NANOS = Long.MAX_VALUE / 2;

  private final PieceContext context;
  private final OpenTransaction owner;
  private final Partner partner;
  private final Map<TableWriter, BorrowedTable> tables = new ConcurrentHashMap<>(4);

  /** The locks that it has got by waiting. */
  private final Set<Need> awaited = new HashSet<>(0);

  /** Those that an earlier piece waits for. A later one must not get them if they come free. */
  private final Set<Need> barred;

  private final List<Runnable> lendersEnds = new ArrayList<>(0);
  private List<Long> lenders = List.of();
  private @Nullable GuestLine line;
  private Reach reach = Reach.ALL;

  Loan(PieceContext context, @Nullable Address partner) {
    this(context, context.services().ids().next(), partner);
  }

  private Loan(PieceContext context, long id, @Nullable Address partner) {
    this.context = context;
    this.barred = new HashSet<>(0);
    this.partner = new Partner(context.services().transport(), partner, id);
    context.borrowers().add(id);
    this.owner = context.transactions().of(id, context.self());
  }

  private Loan(Loan real) {
    this.context = real.context;
    this.partner = real.partner;
    this.owner = real.owner;
    this.lenders = real.lenders;
    this.barred = real.barred;
    this.reach = Reach.TRIED;
  }

  /** For this node's part in a batch that another leads. */
  static Loan ofGuest(PieceContext context, long batch) {
    return new Loan(context, Holder.guestOf(batch), null);
  }

  /** For runs that only show which lock they would meet. It has this one's, and ends with it. */
  Loan forTrials() {
    return new Loan(this);
  }

  /** For a run that is thrown away. */
  static Loan ofNoLocks(PieceContext context) {
    Loan loan = new Loan(context, null);
    loan.reach = Reach.PRETENDED;
    return loan;
  }

  /** For the pieces that are left when a batch of one writer has given its locks back. */
  Loan successor() {
    Loan next = new Loan(context, null);
    next.borrowFrom(lenders);
    next.barred.addAll(barred);
    return next;
  }

  /** Call it before either writer draws for the batch. */
  void noteDraw() {
    reach = Reach.NEW_KEYS;
  }

  boolean hasDrawn() {
    return reach == Reach.NEW_KEYS;
  }

  /**
   * Its batch may also use the locks that another has waited for, until {@link #dismissLenders}.
   */
  void merge(Loan other) {
    atEnd(other::abandon);
    awaited.addAll(other.awaited);
    borrowFrom(Stream.concat(lenders.stream(), Stream.of(other.id())).toList());
  }

  /** For {@link #dismissLenders}. */
  void atEnd(Runnable endOfLender) {
    lendersEnds.add(endOfLender);
  }

  void borrowFrom(List<Long> owners) {
    lenders = owners;
  }

  /** Before its first run at a partner. */
  void follow(GuestLine earlier) {
    line = earlier;
  }

  List<Long> lenders() {
    return lenders;
  }

  void dismissLenders() {
    lendersEnds.forEach(Runnable::run);
  }

  Set<Need> awaited() {
    return awaited;
  }

  Set<Need> barred() {
    return barred;
  }

  /** That of its locks' owner. */
  long id() {
    return owner.id();
  }

  /** The same on both writers of a batch. */
  long batch() {
    return Holder.partyOf(id());
  }

  Partner partner() {
    return partner;
  }

  /**
   * The job that waits for it. Each piece has its own patience, so this one needs no end to its
   * own.
   */
  Job standIn(Request piece, Terms terms) {
    return new Job(new Request(id(), id(), context.self(), piece.work(), terms, ENDLESS_NANOS));
  }

  /** Stands in the lock's queue, as a client's transaction would. */
  void await(Need.Here need, Waiting waiting) {
    TableWriter writer = need.writer();
    writer.locks().acquire(holderIn(writer), need.key(), need.mode(), STEP, true, waiting);
  }

  Holder holderIn(TableWriter writer) {
    Holder holder = owner.holderIn(writer);
    holder.borrow();
    holder.borrowFrom(lenders);
    holder.setCommitsFromHere(id() == batch());
    return holder;
  }

  BorrowedTable table(TableWriter writer) {
    return tables.computeIfAbsent(
        writer,
        _ ->
            new BorrowedTable(
                new Locking(
                    owner, writer, holderIn(writer), STEP, LockMode.ROW_SHARE, Waiting.NEVER),
                () -> reach,
                line));
  }

  Collection<BorrowedTable> tables() {
    return tables.values();
  }

  /** It does not block. */
  void end() {
    context.transactions().endLoneWithoutBlocking(owner);
    context.borrowers().remove(id());
  }

  /** Ends it on both writers, if no batch has used it. It does not block either. */
  void abandon() {
    partner.dismiss();
    end();
  }

  /** For when a commit that relied on the locks may yet apply. It does not block either. */
  void endInDoubt() {
    Thread.startVirtualThread(() -> finish(EngineProtocol.Finish.IN_DOUBT, Map.of()));
  }

  /** Ends it as a proxy ends a transaction. */
  void finish(long position, Map<Long, EngineProtocol.Made> made) {
    context.transactions().finish(new EngineProtocol.Finish(id(), position, made));
    context.borrowers().remove(id());
  }
}
