package turntable.proxy.system;

import static java.util.Objects.requireNonNull;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Catalog;
import turntable.metadata.Item;
import turntable.metadata.Rights;
import turntable.net.Transport;
import turntable.proxy.spi.SessionSequences;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Access.Privilege;
import turntable.sql.schema.Definition;

/**
 * The functions of sequences that need the session. A sequence is a count of steps in the catalog,
 * which only grows.
 */
record SequenceFunctions(Directory directory, Catalog catalog, SessionSequences session) {
  long next(long oid) {
    RelationInfo relation = sequence(oid, Privilege.USAGE, Privilege.UPDATE);
    return RelationCatalogs.sequence(relation).valueAt(session.draw(oid), relation.name());
  }

  long current(long oid) {
    RelationInfo relation = sequence(oid, Privilege.USAGE, Privilege.SELECT);
    Long step = session.current(oid);
    if (step == null) {
      throw notYetDefined("currval of sequence \"" + relation.name() + '"');
    }
    return RelationCatalogs.sequence(relation).lastValueUpTo(step);
  }

  long latest() {
    long oid = session.latest();
    if (directory.relation(oid) == null) {
      throw notYetDefined("lastval");
    }
    return current(oid);
  }

  private static SqlException notYetDefined(String what) {
    return new SqlException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, what + " is not yet defined in this session");
  }

  /** Steps forward if that reaches the value. Otherwise the sequence starts anew from it. */
  long set(long oid, long value, boolean used) {
    RelationInfo relation = sequence(oid, Privilege.UPDATE);
    Definition.Sequence sequence = RelationCatalogs.sequence(relation);
    if ("on".equals(directory.session().setting("transaction_read_only"))) {
      throw new SqlException(
          SqlState.READ_ONLY_SQL_TRANSACTION, "cannot execute setval() in a read-only transaction");
    }
    if (value < sequence.min() || value > sequence.max()) {
      throw new SqlException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "setval: value "
              + value
              + " is out of bounds for sequence \""
              + relation.name()
              + "\" ("
              + sequence.min()
              + ".."
              + sequence.max()
              + ")");
    }
    long id = oid;
    long step = (value - sequence.origin()) / sequence.increment();
    long taken = reserve(catalog, id, 0);
    boolean reached =
        step >= 0
            && sequence.lastValueUpTo(step) == value
            && (used ? step + 1 >= taken : step == 0 && taken == 0);
    if (!reached) {
      id = session.restart(requireNonNull(relation.item()), value).id();
      step = 0;
      taken = 0;
    }
    if (used) {
      reserve(catalog, id, step + 1 - taken);
      session.setCurrent(id, step);
    }
    return value;
  }

  @Nullable Long lastDrawn(long oid) {
    return lastDrawn(catalog, sequence(oid, Privilege.SELECT, Privilege.USAGE));
  }

  /** By any session; null before the first. */
  static @Nullable Long lastDrawn(Catalog catalog, RelationInfo relation) {
    long taken = reserve(catalog, relation.id(), 0);
    return taken == 0
        ? null
        : Long.valueOf(RelationCatalogs.sequence(relation).lastValueUpTo(taken - 1));
  }

  private RelationInfo sequence(long oid, Privilege needed, Privilege... alternatives) {
    RelationInfo relation = directory.relation(oid);
    if (relation == null || relation.kind() != 'S') {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "\""
              + (relation == null ? Long.toString(oid) : relation.name())
              + "\" is not a sequence");
    }
    Item item = requireNonNull(relation.item());
    Rights rights = new Rights(directory.entries(), directory.session().currentUser().id());
    if (Stream.of(alternatives).noneMatch(privilege -> rights.allows(item, privilege))) {
      rights.require(item, needed);
    }
    return relation;
  }

  private static long reserve(Catalog catalog, long id, long steps) {
    return Transport.await(catalog.reserve(id, steps, ClusterViews.deadline()));
  }
}
