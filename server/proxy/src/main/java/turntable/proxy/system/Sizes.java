package turntable.proxy.system;

import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Entry;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.metadata.DatabaseRights;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.metadata.Rights;
import turntable.proxy.spi.OwnRows;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Access.Privilege;
import turntable.sql.type.Types;

/** Estimates sizes in bytes from row counts and column types, since a proxy reads no files. */
record Sizes(Directory directory, Catalog catalog, OwnRows own) {
  /** What PostgreSQL's planner assumes for a value of varying length. */
  private static final int USUAL_WIDTH = 32;

  @Nullable Long ofRelation(long oid, String fork) {
    RelationInfo relation = open(oid);
    if (relation == null) {
      return null;
    }
    if (!Set.of("main", "fsm", "vm", "init").contains(fork)) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "invalid fork name");
    }
    return relation.isStoredTable() && fork.equals("main") ? ofTables(relation.id()) : 0;
  }

  private long ofTables(long... ids) {
    ReadPoint point = ClusterViews.await(deadline -> catalog.readPoint(ids, deadline));
    return LongStream.of(ids).map(id -> bytesOf(id, point.tables().get(id))).sum();
  }

  @Nullable Long ofIndexes(long tableOid) {
    return open(tableOid) == null ? null : Long.valueOf(0);
  }

  private @Nullable RelationInfo open(long oid) {
    RelationInfo relation = directory.relation(oid);
    Item item = relation == null ? null : relation.item();
    if (item == null) {
      return relation;
    }
    Item locked =
        item.partition() == null ? item : PartitionTree.of(item, directory.entries()).table();
    return directory.session().awaitReadable(locked.id()) ? relation : null;
  }

  @Nullable Long ofDatabase(Object nameOrId) {
    return DatabaseInfo.find(nameOrId, directory)
        .map(database -> {
          Entries entries = directory.entries().in(database.id());
          DatabaseRights.require(
              new Rights(entries, directory.rights().roleId()), Privilege.CONNECT, database.name());
          long[] ids =
              entries
                  .ofKind(Entry.Kind.TABLE)
                  .filter(entries::isHere)
                  .mapToLong(Item::id)
                  .toArray();
          return ofTables(ids);
        })
        .orElse(null);
  }

  long ofAllTables() {
    return ClusterViews.await(catalog::allTables).tables().values().stream()
        .mapToLong(head -> bytesOf(head.id(), head))
        .sum();
  }

  /** A table that is not yet committed has no head. */
  private long bytesOf(long id, @Nullable TableHead head) {
    return own.rowsWithSpace(id, head == null ? 0 : head.rows())
        * width(directory.entries().byId(id));
  }

  private static long width(@Nullable Item table) {
    return table == null
        ? 0
        : table.table().columns().stream()
            .mapToLong(column -> Types.length(column.type()))
            .map(length -> length > 0 ? length : USUAL_WIDTH)
            .sum();
  }
}
