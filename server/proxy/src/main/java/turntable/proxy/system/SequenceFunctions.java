package turntable.proxy.system;

import static java.util.Objects.requireNonNull;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.SequenceState;
import turntable.metadata.Item;
import turntable.metadata.Rights;
import turntable.proxy.spi.SessionSequences;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Access.Privilege;
import turntable.sql.schema.Definition;
import turntable.sql.type.SequenceRef;

/** The functions of sequences that need the session. */
record SequenceFunctions(Directory directory, SessionSequences session) {
  long next(long oid) {
    RelationInfo relation = sequence(oid, Privilege.USAGE, Privilege.UPDATE);
    return session.draw(ref(relation), 1).first();
  }

  long current(long oid) {
    RelationInfo relation = sequence(oid, Privilege.USAGE, Privilege.SELECT);
    Long value = session.current(oid);
    if (value == null) {
      throw notYetDefined("currval of sequence \"" + relation.name() + '"');
    }
    return value;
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

  long set(long oid, long value, boolean used) {
    RelationInfo relation = sequence(oid, Privilege.UPDATE);
    Definition.Sequence sequence = RelationCatalogs.sequence(relation);
    if (!relation.schema().temporary()
        && "on".equals(directory.session().setting("transaction_read_only"))) {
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
    session.set(ref(relation), value, used);
    return value;
  }

  @Nullable Long lastDrawn(long oid) {
    return lastDrawn(session, sequence(oid, Privilege.SELECT, Privilege.USAGE));
  }

  /** As {@link #lastDrawn(long)}, for a plan whose right to read the sequence has been checked. */
  @Nullable Long drawn(long oid) {
    return lastDrawn(session, find(oid));
  }

  /** Its last value, whether or not that has been given out. It checks no right either. */
  long position(long oid) {
    return session.state(ref(find(oid))).last();
  }

  /** By any session; null before the first. */
  static @Nullable Long lastDrawn(SessionSequences session, RelationInfo relation) {
    SequenceState state = session.state(ref(relation));
    return state.called() ? Long.valueOf(state.last()) : null;
  }

  private RelationInfo find(long oid) {
    RelationInfo relation = directory.relation(oid);
    if (relation == null || relation.kind() != 'S') {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "\""
              + (relation == null ? Long.toString(oid) : relation.name())
              + "\" is not a sequence");
    }
    if (directory.isOtherTemp(relation.schema())) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "cannot access temporary tables of other sessions");
    }
    return relation;
  }

  private RelationInfo sequence(long oid, Privilege needed, Privilege... alternatives) {
    RelationInfo relation = find(oid);
    Item item = requireNonNull(relation.item());
    Rights rights = directory.rights();
    if (Stream.of(alternatives).noneMatch(privilege -> rights.allows(item, privilege))) {
      rights.require(item, needed);
    }
    return relation;
  }

  private static SequenceRef ref(RelationInfo relation) {
    return RelationCatalogs.sequence(relation).ref(relation.id(), relation.name());
  }
}
