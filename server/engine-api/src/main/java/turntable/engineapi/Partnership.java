package turntable.engineapi;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.LockTrace;
import turntable.catalog.api.Part;
import turntable.net.Method;
import turntable.net.codec.Codec;

/**
 * How two writers run a batch of pieces whose tables they share between them. Each runs its own
 * steps, on what the other last told it, until neither has anything new to tell. The one that the
 * pieces were sent to leads, and commits for both.
 */
public final class Partnership {
  public static final Method<Turn, Accounts> RUN =
      Method.of("engine.partner.run", Turn.class, Accounts.class);

  /** Has the partner queue for a lock, which the batch then has. */
  public static final Method<Await, Awaited> AWAIT =
      Method.of("engine.partner.await", Await.class, Awaited.class);

  public static final Method<End, Method.Nothing> END =
      Method.of("engine.partner.end", End.class, Method.Nothing.class);

  /**
   * Long enough for a long queue. Only a statement by itself can tell a client's longer hold from a
   * fault.
   */
  public static final Duration LONGEST_WAIT = Duration.ofSeconds(4);

  /** The cluster version from which a partner knows of lines. */
  public static final int LINES_SINCE = 7;

  /**
   * With {@code draws}, the batch has settled, and the partner draws the values that it guessed.
   * {@code drawn} says that either writer draws now, or has drawn. The batch may use the locks that
   * its {@code lenders} have waited for.
   *
   * @param line the same for batches that do not wait for each other's outcomes, or 0
   * @param follows the last batch of that line whose commits have been sent
   */
  public record Turn(
      long batch,
      List<Entry> pieces,
      boolean draws,
      boolean drawn,
      List<Long> lenders,
      long line,
      long follows) {}

  /** {@code request} is null if the partner has it from an earlier turn. */
  public record Entry(long id, @Nullable Request request, Influence leaders) {}

  /**
   * One for each piece of the turn, unless it has a refusal. With {@code inTheWay}, another waits
   * for a lock of the line, which must then pause.
   */
  public record Accounts(
      List<Account> list, boolean ranAgain, Reply.@Nullable Why refusal, boolean inTheWay) {}

  /**
   * All of one writer's run of a piece that the other's run depends on.
   *
   * <p>A position counts through the piece: twice a step's index for the step, one more for the
   * foreign keys that are checked after it, and twice the number of steps for deferred ones.
   *
   * @param asked the keys of the other's tables that it read, or at odd positions wants as parents
   * @param told the rows at the keys that the other has read
   */
  public record Influence(
      @Nullable Stop stop, List<Key> asked, List<Told> told, List<Passed> passed, List<Left> left) {
    public static final Influence NONE =
        new Influence(null, List.of(), List.of(), List.of(), List.of());

    private static final Codec<Influence> CODEC = Codec.tagged(Influence.class);

    public boolean isSameAs(Influence other) {
      return areSame(left, other.left, Left::isSameAs)
          && areSame(asked, other.asked, (one, two) -> one.isSameAs(two) && one.keyId == two.keyId)
          && ((hasNoRest() && other.hasNoRest())
              || Arrays.equals(encodeRest(), other.encodeRest()));
    }

    private static <T> boolean areSame(List<T> some, List<T> others, BiPredicate<T, T> same) {
      boolean alike = some.size() == others.size();
      for (int i = 0; alike && i < some.size(); i++) {
        alike = same.test(some.get(i), others.get(i));
      }
      return alike;
    }

    /** Whether it only asks for keys, and says where steps have led. */
    public boolean hasNoRest() {
      return stop == null && told.isEmpty() && passed.isEmpty();
    }

    private byte[] encodeRest() {
      return CODEC.toBytes(new Influence(stop, List.of(), told, passed, List.of()));
    }
  }

  /**
   * Where the run ended early: with an error, with a refusal, or with neither at another's lock.
   */
  public record Stop(
      int position,
      Reply.@Nullable Failed failure,
      Reply.@Nullable Why refusal,
      Piece.@Nullable Orphan orphan) {}

  /** Here and below, values are as {@link Values} encodes them. See {@link Piece.KeyCheck}. */
  public record Key(int position, long tableId, int constraint, byte[] values, long keyId) {
    public boolean isSameAs(Key other) {
      return position == other.position
          && tableId == other.tableId
          && constraint == other.constraint
          && Arrays.equals(values, other.values);
    }
  }

  public record Told(Key key, byte @Nullable [] row) {}

  /** The rows that a step hands on to the later ones of its statement. */
  public record Passed(int step, byte[] rows) {}

  /** Where a step of a function leads, and the values of the variables that it sets. */
  public record Left(int step, int leap, List<Integer> variables, byte[] values) {
    boolean isSameAs(Left other) {
      return step == other.step
          && leap == other.leap
          && variables.equals(other.variables)
          && Arrays.equals(values, other.values);
    }
  }

  /** What a step gave its client, if anything, and the last values that it drew. */
  public record Output(int step, Piece.@Nullable Answer answer, List<Reply.LastValue> drawn) {}

  /** {@code key} is empty for the table's own lock. Only the partner reads it. */
  public record Lock(int position, long tableId, byte[] key, LockMode mode) {}

  /**
   * The partner's run of one piece.
   *
   * @param inDoubt whether it read a row that another transaction has changed
   * @param locks those that it wanted, if either run ended at one
   * @param seal null while any value is only guessed, or if the piece has no answers
   */
  public record Account(
      Influence influence,
      List<Output> outputs,
      boolean inDoubt,
      boolean writes,
      List<Lock> locks,
      @Nullable Seal seal) {
    public static Account of(Influence influence) {
      return new Account(influence, List.of(), false, false, List.of(), null);
    }
  }

  /**
   * The partner's share of a piece's commit. With {@code restsOnBatch}, it has read an earlier
   * piece's row in a table where it has no part. In a line it has an empty one there.
   */
  public record Seal(
      List<Part> parts,
      List<LockTrace> traces,
      List<EntryChange> conditions,
      boolean restsOnBatch) {
    public static final Seal NONE = new Seal(List.of(), List.of(), List.of(), false);
  }

  /** The waiter joins the queue as if it had come {@code seniorityNanos} ago. */
  public record Await(
      long batch, Request waiter, Lock lock, boolean holdsOthers, long seniorityNanos) {}

  public record Awaited(Reply.@Nullable Why refusal) {}

  /**
   * With {@code inDoubt}, further commits of the batch may have applied, or may yet. With {@code
   * unsent}, it has sent none.
   */
  public record End(long batch, List<Made> commits, boolean inDoubt, boolean unsent) {}

  /** {@code versions} has one for each part of the piece's seal. */
  public record Made(long id, long position, long[] versions) {}

  private Partnership() {}
}
