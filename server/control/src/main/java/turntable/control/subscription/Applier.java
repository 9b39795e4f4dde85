package turntable.control.subscription;

import static java.util.Objects.requireNonNull;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.controlapi.Applying;
import turntable.sql.SqlState;

/** Applies a run of whole source transactions in one of this cluster's, with their position. */
final class Applier {
  private final Source source;
  private final Sql target;
  private final Progress progress;
  private final long listedAt;
  private final long oneByOneUntil;
  private final Map<Integer, Output.Relation> relations = new HashMap<>();
  private final Map<Integer, NetChanges> tables = new HashMap<>();
  private final boolean firesTriggers;
  private long transaction;
  private @Nullable Applying announced;

  /**
   * @param listedAt every table that was published at this position has been copied
   * @param oneByOneUntil up to this position, no change is gathered with another
   * @param firesTriggers whether none ever is
   */
  Applier(
      Source source,
      Sql target,
      Progress progress,
      long listedAt,
      long oneByOneUntil,
      boolean firesTriggers)
      throws SQLException {
    this.source = source;
    this.target = target;
    this.progress = progress;
    this.listedAt = listedAt;
    this.oneByOneUntil = oneByOneUntil;
    this.firesTriggers = firesTriggers;
    target.connection().setAutoCommit(false);
  }

  /** The position of the commit of the newest transaction that has begun. */
  long transaction() {
    return transaction;
  }

  boolean isOfOneMoment() {
    return progress.isOfOneMoment();
  }

  boolean goesOneByOne() {
    return firesTriggers || transaction <= oneByOneUntil;
  }

  private void begin(long position) throws SQLException {
    transaction = position;
    announce(usually());
  }

  private Applying usually() {
    return goesOneByOne() ? Applying.ONE_BY_ONE : Applying.GATHERED;
  }

  private void announce(Applying now) throws SQLException {
    if (now != announced) {
      target.run("SET " + Applying.SETTING + " = '" + now + "'");
      announced = now;
    }
  }

  void take(Output message) throws SQLException {
    switch (message) {
      case Output.Begin begin -> begin(begin.commitPosition());
      case Output.Relation relation -> {
        requireCopied(relation.name());
        if (!relation.equals(relations.put(relation.id(), relation))) {
          flush();
          tables.remove(relation.id());
        }
      }
      case Output.Change change -> {
        NetChanges table = tableFor(change.relation());
        if (table != null && goesOneByOne()) {
          table.writer.write(change);
        } else if (table != null) {
          table.add(change);
        }
      }
      case Output.Truncate truncate -> truncate(truncate.relations());
      case Output.Commit _, Output.Remark _ -> {}
    }
  }

  /** The source describes a table before its first change, and again once it is published anew. */
  private void requireCopied(String table) throws SQLException {
    if (transaction < listedAt) {
      return;
    }
    List<String> memberships = source.memberships(table);
    if (memberships.isEmpty()
        ? progress.copiedAt(table) == null
        : !progress.follows(table, memberships)) {
      throw Sql.refusal(
          SqlState.SERIALIZATION_FAILURE, "%s is newly published, and must be copied", table);
    }
  }

  /** Null if this cluster has the transaction's changes to it already, or does not want them. */
  private @Nullable NetChanges tableFor(int id) throws SQLException {
    Output.Relation relation = requireNonNull(relations.get(id));
    Long copiedAt = progress.copiedAt(relation.name());
    if (copiedAt == null || transaction < Math.max(copiedAt, progress.position())) {
      return null;
    }
    if (!tables.containsKey(id)) {
      tables.put(id, new NetChanges(new RowWriter(target, relation)));
    }
    return tables.get(id);
  }

  private void truncate(List<Integer> ids) throws SQLException {
    flush();
    List<String> names = new ArrayList<>();
    for (int id : ids) {
      NetChanges table = tableFor(id);
      if (table != null) {
        names.add(table.writer.table.name());
      }
    }
    if (!names.isEmpty()) {
      announce(names.size() == ids.size() ? usually() : Applying.PART_OF_TRUNCATE);
      target.run("TRUNCATE " + String.join(", ", names));
      announce(usually());
    }
  }

  void flush() throws SQLException {
    for (NetChanges table : tables.values()) {
      table.flush();
    }
  }

  /** Only between the source's transactions, when all before {@code position} have been taken. */
  void commit(long position) throws SQLException {
    flush();
    progress.advance(target, position);
    target.connection().commit();
  }
}
