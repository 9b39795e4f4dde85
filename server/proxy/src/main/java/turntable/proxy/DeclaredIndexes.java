package turntable.proxy;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.net.Deadline;
import turntable.proxy.ddl.Indexes;
import turntable.proxy.dispatch.StalePlanException;
import turntable.proxy.dispatch.Transaction;
import turntable.proxy.session.Services;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Definition;

/**
 * Adds the list of indexes to definitions of format version 1, which lack it. A proxy does this
 * before it takes clients, so that no transaction sees a definition change. Proxies may race to do
 * it.
 */
final class DeclaredIndexes {
  private static final int TABLES_PER_COMMIT = 200;

  private DeclaredIndexes() {}

  /** Each commit may take {@code wait}. */
  static void ensure(Services services, Duration wait) {
    Deadline deadline = Deadline.after(wait);
    while (true) {
      Entries entries = services.mirror().confirmed(deadline);
      List<EntryChange> changes =
          entries
              .ofKind(Entry.Kind.TABLE)
              .flatMap(table -> Stream.ofNullable(change(table, entries)))
              .limit(TABLES_PER_COMMIT)
              .toList();
      if (changes.isEmpty()) {
        return;
      }
      Transaction work = services.dispatcher().begin(Transaction.Isolation.READ_COMMITTED);
      changes.forEach(work::stage);
      try {
        work.commit();
        deadline = Deadline.after(wait);
      } catch (StalePlanException _) {
        // Another proxy has done these.
        deadline = Deadline.after(wait);
      } catch (SqlException lost) {
        if (lost.state() == SqlState.PROGRAM_LIMIT_EXCEEDED) {
          // A full catalog must start, so that it can be emptied. Reads scan until the next start.
          return;
        }
        if (deadline.passed()) {
          throw lost;
        }
      }
    }
  }

  private static @Nullable EntryChange change(Item table, Entries entries) {
    List<Definition.Index> declared =
        table.table().indexes().isEmpty() ? Indexes.declared(table, entries) : List.of();
    Entry old = table.entry();
    return declared.isEmpty()
        ? null
        : new EntryChange.Replace(
            new Entry(
                old.name(),
                old.id(),
                old.kind(),
                old.definedAt(),
                table.rel().with(table.table().withIndexes(declared)).toBytes()),
            old.definedAt());
  }
}
