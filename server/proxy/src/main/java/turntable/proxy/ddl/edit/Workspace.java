package turntable.proxy.ddl.edit;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.catalog.api.EntryChange;
import turntable.engineapi.LockMode;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.plan.NameContext;
import turntable.proxy.plan.Names;
import turntable.proxy.spi.SessionInfo;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.BoundStatement;
import turntable.sql.schema.Relation;
import turntable.sql.schema.Trigger;
import turntable.sql.syntax.Query;
import turntable.sql.type.Environment;

/** The session and transaction in which one statement changes the schema. */
public interface Workspace {
  /** With everything staged so far. */
  Entries entries();

  NameContext scope();

  Names names();

  SessionInfo session();

  Environment environment();

  long newId();

  void stage(EntryChange change);

  void notice(SqlException notice);

  void warn(SqlState state, String message);

  /** The session's own schema, made if need be. */
  Item temporarySchema(Editor editor);

  void dropAtCommit(Item table);

  /** Keeps all other lockers off a table or a view until the transaction ends. */
  void lock(Item table);

  void lock(Item table, LockMode mode, boolean nowait);

  /** As {@link #lock(Item)} for each in turn, at less cost. */
  default void lockAll(List<Item> relations) {
    relations.forEach(this::lock);
  }

  /** Keeps ACCESS EXCLUSIVE off a relation that a definition is made from. */
  void lockToRead(Item relation);

  void truncate(Item table);

  /** Whether a subscription brings its source's rows of the materialized view that it refreshes. */
  default boolean copiesView() {
    return false;
  }

  /** Whether a subscription repeats a TRUNCATE, whose foreign keys its source has checked. */
  default boolean truncatesInPart() {
    return false;
  }

  /** Meanwhile none of the {@code emptied} may be altered or dropped. */
  void fireOnTruncate(Item table, Trigger.Timing timing, List<Item> emptied);

  /** Refuses a feature until the cluster has been raised to this version. */
  void requireVersion(int version, String feature);

  /** After a wait. Throws StalePlanException if another session has changed the entry. */
  void requireUnchanged(Item item);

  /** Neither a cursor nor a deferred check may be using a table or any partition below it. */
  void requireIdle(Item table, String command);

  void requireNoCursorOn(Item table, String command);

  boolean hasChecksOn(Item table);

  /** Hands the waiting checks of a partition's rows to the key of the table that it has become. */
  void passChecks(Item key, Item partition, Item copy);

  /** Takes effect at once, or at the commit for a table that is new in this transaction. */
  void flip(Item table, Engine to, boolean force);

  /** Throws what PostgreSQL finds wrong with a new routine's body. */
  void checkBody(Item routine);

  /** Binds under the statement's parameter types. */
  BoundStatement bind(Query query);

  /** The one value of a query that reads no relation. */
  @Nullable Object evaluate(BoundStatement query);

  /** The same for a new column's default, which a table without rows can do without. */
  default @Nullable Object valueForOldRows(BoundStatement query) {
    return evaluate(query);
  }

  /** Whether a query over a locked table has any row. */
  boolean anyRow(Item table, String query);

  /**
   * The one column, as text, of the first row of a query over locked tables. No right is needed.
   * Later statements may rely on the answer for all rows of {@code tables}.
   */
  @Nullable String firstText(List<Item> tables, String query);

  /**
   * Whether others have written a locked table since the transaction's snapshot, but surely none of
   * this query's rows. Ask before the table is changed.
   */
  boolean wasSparedSinceSnapshot(Item table, String query);

  /** Inserts a query's rows, under the statement's parameters, and returns how many. */
  long fill(Item table, String query);

  /**
   * Replaces a locked table's rows with those of a query, which reads the old rows as {@code
   * before}. Returns how many.
   */
  long rewrite(Item table, String query, Relation before);

  /** As {@link #rewrite}, where the rows must pass some of the table's checks again. */
  default long rewrite(Item table, String query, Relation before, Set<String> retested) {
    return rewrite(table, query, before);
  }

  /** Says that the table's last rewrite is one that PostgreSQL does without. */
  default void noteMereCopy(Item table) {}

  /** Inserts the rows of a query over locked tables. */
  void copy(List<Item> from, Item table, String query);

  /** Deletes rows of a locked table. No right is needed, and nothing follows from it. */
  void delete(Item table, String condition);

  /**
   * Says, for a table that it is about to lock, which partitions are all that the statement changes
   * of it. The readers of the others are then not waited for.
   */
  void changesOnly(Function<Item, Optional<List<Item>>> partitions);
}
