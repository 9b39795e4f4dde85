package turntable.proxy.session;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Item;
import turntable.net.Transport;
import turntable.proxy.ddl.Editor;
import turntable.proxy.ddl.StoredSequences;
import turntable.proxy.spi.SessionSequences;
import turntable.sql.SqlException;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;

/**
 * @param drawnLater the relations of a statement whose session values are worked out before an
 *     engine runs it
 */
record StatementSequences(Session session, List<Relation> drawnLater) implements SessionSequences {
  @Override
  public long draw(long sequenceId) {
    return take(sequenceId, 1);
  }

  /** Returns the first of the steps. */
  long take(long sequenceId, int count) {
    session.transaction().requireWritable("nextval()");
    if (session.transaction().changesSchema()
        && session.transaction().entries().byId(sequenceId) == null) {
      throw SqlException.unsupported("nextval in the statement that moves its sequence back");
    }
    long first =
        Transport.await(
            session.services().catalog().reserve(sequenceId, count, Services.deadline()));
    session.drawn().drew(sequenceId, first + count - 1);
    return first;
  }

  @Override
  public @Nullable Long current(long sequenceId) {
    requireSettled(relation -> relation.id() == sequenceId);
    return session.drawn().stepOf(sequenceId);
  }

  @Override
  public void setCurrent(long sequenceId, long step) {
    session.drawn().set(sequenceId, step);
  }

  @Override
  public long latest() {
    requireSettled(_ -> true);
    return session.drawn().latestSequence();
  }

  private void requireSettled(Predicate<Relation> matters) {
    if (drawnLater.stream()
        .anyMatch(relation ->
            relation.definition() instanceof Definition.Sequence && matters.test(relation))) {
      throw SqlException.unsupported(
          "currval or lastval in a statement on a table that also draws from the sequence");
    }
  }

  @Override
  public Item restart(Item sequence, long value) {
    Planning planning = new Planning(session);
    return new StoredSequences(
            new Editor(
                new SessionWorkspace(
                    session, planning, new Queries(session, planning), List.of(), List.of())))
        .restart(sequence, value);
  }
}
