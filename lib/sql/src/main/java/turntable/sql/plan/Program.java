package turntable.sql.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.schema.Trigger;

/**
 * What a statement computes. {@code Q} is a query: a Plan once bound, or text in an engine's
 * dialect.
 */
public sealed interface Program<Q> {
  /** Each query, in the order of the fields. */
  default List<Q> queries() {
    List<Q> queries = new ArrayList<>();
    var _ = map(queries::add);
    return queries;
  }

  /** Converts each query, in the order of the fields. */
  default <R> Program<R> map(Function<Q, R> convert) {
    return switch (this) {
      case Read<Q>(var query) -> new Read<>(convert.apply(query));
      case Write<Q>(
              var command,
              int target,
              var changes,
              var onConflict,
              var violations,
              var returning,
              var recheck,
              var saved,
              var subqueryLock,
              var lateTies,
              var strength,
              var enclosed,
              var fires) ->
          new Write<R>(
              command,
              target,
              convert.apply(changes),
              onConflict == null
                  ? null
                  : new OnConflict<R>(
                      onConflict.arbiter(), mapIfPresent(onConflict.update(), convert)),
              mapIfPresent(violations, convert),
              mapIfPresent(returning, convert),
              mapIfPresent(recheck, convert),
              saved.stream().map(convert).toList(),
              subqueryLock,
              lateTies,
              strength,
              enclosed,
              fires);
    };
  }

  private static <Q, R> @Nullable R mapIfPresent(@Nullable Q query, Function<Q, R> convert) {
    return query == null ? null : convert.apply(query);
  }

  record Read<Q>(Q query) implements Program<Q> {}

  /** What one row of a write does. Queries carry the ordinal as an int4. */
  enum Action {
    INSERT,
    UPDATE,
    DELETE,
    LOCK,
    /** Locks the row as the write's command would, and returns its change without making it. */
    PICK
  }

  /** How strongly a locking clause locks its rows, weakest first. */
  enum Strength {
    KEY_SHARE,
    SHARE,
    NO_KEY_UPDATE,
    UPDATE
  }

  enum Command {
    INSERT,
    UPDATE,
    DELETE,
    MERGE,
    LOCK,
    LOCK_NOWAIT,
    LOCK_SKIP_LOCKED;

    public boolean locksOnly() {
      return this == LOCK || this == LOCK_NOWAIT || this == LOCK_SKIP_LOCKED;
    }
  }

  /**
   * A write, or a locking read, reduced to queries. The writer enforces keys and NOT NULL itself.
   *
   * @param target the slot with the role TARGET
   * @param changes yields, for each row: the action, the old row's id, stamp and primary-key
   *     columns (NULL for an insert), every column of the new row (the old row for a delete or a
   *     lock), then any extra columns
   * @param violations over CHANGED: the name of a CHECK constraint for each row that breaks one
   * @param returning over CHANGED: what the client gets
   * @param recheck what the write does to changed rows in the TARGET; null if {@code changes} tells
   *     that. If there is a JOINED slot, {@code changes} ends with the joined values, and this has
   *     the pair's number in their place.
   * @param saved the queries that fill the SAVED slots, which are the last ones
   * @param subqueryLock for an UPDATE or DELETE whose rows a locking subquery picks, the kind of
   *     that lock
   * @param lateTies null unless the rows of that subquery are locked before any change is computed.
   *     Then {@code changes} only locks, and {@code recheck} changes the rows that are picked.
   *     Before any joined values, each row ends with so many keys of WITH TIES, the limit, the
   *     offset, and whether more than one row is an error.
   * @param strength of the locking clause, if there is one, or of the lock of DO UPDATE
   * @param enclosed whether the write is in the WITH clause of a query, which is then {@code
   *     returning} and runs even if no row changed
   * @param fires set if it may fire triggers. It then runs only as its {@code Pieces}, and leaves
   *     its generated columns to be computed after the triggers.
   */
  record Write<Q>(
      Command command,
      int target,
      Q changes,
      @Nullable OnConflict<Q> onConflict,
      @Nullable Q violations,
      @Nullable Q returning,
      @Nullable Q recheck,
      List<Q> saved,
      @Nullable Command subqueryLock,
      @Nullable Integer lateTies,
      Strength strength,
      boolean enclosed,
      @Nullable Fires fires)
      implements Program<Q> {
    public Write<Q> with(int slot, @Nullable Q answer, boolean inQuery) {
      return new Write<>(
          command,
          slot,
          changes,
          onConflict,
          violations,
          answer,
          recheck,
          saved,
          subqueryLock,
          lateTies,
          strength,
          inQuery,
          fires);
    }

    /** The queries that a written row goes through, in order. The first gives the rows. */
    public List<Q> forEachRow() {
      return Stream.<@Nullable Q>of(
              lateTies == null ? changes : recheck,
              onConflict == null ? null : onConflict.update(),
              returning)
          .flatMap(Stream::ofNullable)
          .toList();
    }
  }

  /**
   * What decides the triggers that a write fires.
   *
   * @param namedId the table, partition or view whose statement triggers fire
   * @param events in the order of their BEFORE triggers
   * @param setColumnIds those that any SET names
   */
  record Fires(long namedId, List<Trigger.Event> events, List<Integer> setColumnIds) {}

  /** Null unless it is a write that may fire triggers. */
  default @Nullable Fires fires() {
    return null;
  }

  /**
   * What to do with an inserted row whose key is taken.
   *
   * @param arbiter null for any key. Otherwise the ids of the columns of a plain key, if one is
   *     watched, and the complement of each watched computed key's place among the unique keys.
   *     Names would keep similar tables from sharing the plan.
   * @param update over CONFLICTS, with the columns of {@code changes}; null for DO NOTHING
   */
  record OnConflict<Q>(@Nullable List<Integer> arbiter, @Nullable Q update) {}
}
