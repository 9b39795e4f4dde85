package turntable.proxy.constraint;

import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.Link;
import turntable.proxy.execution.Authority;
import turntable.proxy.execution.PlanSource;
import turntable.proxy.planning.Planned;
import turntable.proxy.planning.Planning;
import turntable.proxy.transaction.Conflicts;

/**
 * A statement that enforces a key, written with the names that its tables have at each attempt. The
 * key cannot be dropped meanwhile, as the transaction has locked one of its tables, but the other
 * can be renamed.
 */
final class KeyStatement implements PlanSource {
  private final Planning planning;
  private final Supplier<Entries> newest;
  private final long keyId;
  private final Function<Link, KeyList.Sql> writer;
  private Link link;
  private KeyList.Sql sql;
  private boolean changesRows;

  KeyStatement(
      Planning planning, Supplier<Entries> newest, long keyId, Function<Link, KeyList.Sql> writer) {
    this.planning = planning;
    this.newest = newest;
    this.keyId = keyId;
    this.writer = writer;
    this.link = link(keyId, newest.get());
    this.sql = writer.apply(link);
  }

  List<@Nullable Object> arguments() {
    return sql.values();
  }

  @Override
  public Planned statement() {
    Link now = link(keyId, newest.get());
    if (!now.equals(link)) {
      link = now;
      sql = writer.apply(now);
    }
    Planned planned = planning.plan(Planned.Recipe.of(sql.text(), sql.types()));
    changesRows = !planned.isQuery();
    return planned;
  }

  @Override
  public boolean holdsUnder(Entries entries) {
    Link now = link(keyId, entries);
    return link.join().equals(now.join())
        && link.child().sqlName().equals(now.child().sqlName())
        && link.parent().sqlName().equals(now.parent().sqlName());
  }

  @Override
  public Authority authority() {
    if (!changesRows) {
      return new Authority.Unchecked();
    }
    // A partition may have a key, and an owner, of its own.
    Entries entries = newest.get();
    return new Authority.OwnerOf(Link.holder(link(keyId, entries).item(), entries));
  }

  /**
   * Whether it may meet rows that PostgreSQL would not. An action goes by the snapshot's children,
   * and a partition's key also locks the parents that the other partitions match.
   */
  boolean visitsMoreRows() {
    return changesRows || link.key().partitionId() != null;
  }

  private static Link link(long keyId, Entries entries) {
    Item key = entries.byId(keyId);
    if (key == null) {
      throw Conflicts.definitionChanged();
    }
    return Link.of(key, entries);
  }
}
