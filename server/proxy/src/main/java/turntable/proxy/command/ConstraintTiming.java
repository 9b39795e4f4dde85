package turntable.proxy.command;

import java.util.List;
import java.util.stream.Stream;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.table.KeyCopies;
import turntable.proxy.ddl.table.NamedConstraints;
import turntable.proxy.execution.Answer;
import turntable.proxy.session.Session;
import turntable.proxy.transaction.DeferredChecks;
import turntable.proxy.transaction.TransactionState;
import turntable.sql.SqlState;
import turntable.sql.schema.Trigger;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.Statement;

/** SET CONSTRAINTS. */
record ConstraintTiming(CommandContext context) {
  Answer setConstraints(Statement.SetConstraints set) {
    Session session = context.session();
    TransactionState transaction = session.transaction();
    if (!transaction.inAnyBlock() && !session.nesting().isInside()) {
      session.warn(
          SqlState.NO_ACTIVE_SQL_TRANSACTION,
          "SET CONSTRAINTS can only be used in transaction blocks");
    }
    DeferredChecks checks = transaction.checks();
    if (set.names().isEmpty()) {
      checks = checks.withAll(set.deferred());
    } else {
      transaction.view().confirmedEntries();
      Editor editor = new Editor(new SessionWorkspace(context, List.of(), List.of()));
      for (QualifiedName name : set.names()) {
        NamedConstraints named = NamedConstraints.deferrable(name, set.deferred(), editor);
        checks = checks.with(withLower(named.copies(), editor.entries()), set.deferred());
        for (Trigger trigger : named.triggers()) {
          checks = checks.with(trigger.id(), set.deferred());
        }
        for (Item key : named.keys()) {
          checks = checks.with(key.id(), set.deferred());
        }
      }
    }
    transaction.savepoints().setTiming(checks);
    context.executor().runDeferred(false);
    return Answer.done("SET CONSTRAINTS");
  }

  /** A copy's timing is also that of the copies for the partitions under its own. */
  private static List<DeferredChecks.Copy> withLower(List<KeyCopies.Copy> copies, Entries entries) {
    return copies.stream()
        .flatMap(copy ->
            Stream.concat(
                    Stream.of(copy.partition()), new KeyCopies(entries).below(copy.partition()))
                .map(each -> new DeferredChecks.Copy(copy.key().id(), copy.ofParent(), each.id())))
        .toList();
  }
}
