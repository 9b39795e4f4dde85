package turntable.control.subscription;

import java.sql.SQLException;
import java.util.Optional;
import java.util.function.Function;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.control.entries.EntryCache;
import turntable.controlapi.LeftSlot;
import turntable.controlapi.RecordWriter;
import turntable.net.RpcException;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * Passes a slot's true position from one subscription to the next. The source's own can be behind:
 * it hears of a commit only afterwards, and may forget that when it restarts.
 */
record LeftSlots(EntryCache entries, RecordWriter records) {
  void keep(Progress progress) throws SQLException {
    History history = progress.history();
    LeftSlot left = new LeftSlot(progress.position(), history.text(progress.position()));
    if (!withEntry(
        history,
        old ->
            records.commit(
                old.isPresent()
                    ? LeftSlot.TYPE.replace(old.get(), left)
                    : LeftSlot.TYPE.create(keyOf(history), records.newId(), left)))) {
      throw Progress.overtaken();
    }
  }

  Optional<LeftSlot> of(Source source) throws SQLException {
    return withEntry(History.NONE.of(source), entry -> entry.map(LeftSlot.TYPE::read));
  }

  /** For a slot that has been dropped. */
  void forget(History slot) throws SQLException {
    var _ =
        withEntry(
            slot,
            entry ->
                entry.map(old ->
                    records.commit(new EntryChange.Drop(old.id(), EntryChange.Drop.IF_PRESENT))));
  }

  private <T> T withEntry(History slot, Function<Optional<Entry>, T> use) throws SQLException {
    Entry.Name name = LeftSlot.TYPE.name(keyOf(slot));
    try {
      entries.refresh();
      return use.apply(entries.records().filter(each -> each.name().equals(name)).findAny());
    } catch (RpcException | SqlException e) {
      throw new SQLException(e.getMessage(), SqlState.SERIALIZATION_FAILURE.code(), e);
    }
  }

  private static String keyOf(History history) {
    return history.system() + " " + history.slot();
  }
}
