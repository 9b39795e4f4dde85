package turntable.proxy.admin;

import static turntable.proxy.admin.Procedures.action;
import static turntable.proxy.admin.Procedures.text;

import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.controlapi.Migration;
import turntable.controlapi.Migration.State;
import turntable.controlapi.RecordWriter;
import turntable.controlapi.TableName;
import turntable.controlapi.TablePattern;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.dispatch.retry.Effect;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.spi.Procedure;
import turntable.proxy.spi.SessionInfo;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Overdue;
import turntable.sql.type.SqlType;

/**
 * Starts, pauses, resumes and undoes migrations, by writing the record that the controller follows.
 */
public final class MigrationProcedures {
  private final Catalog catalog;
  private final RecordWriter writer;

  public MigrationProcedures(Catalog catalog, RecordWriter writer) {
    this.catalog = catalog;
    this.writer = writer;
  }

  public List<Procedure> all() {
    return List.of(
        action(
            "migrate",
            List.of(SqlType.TEXT, SqlType.TEXT),
            (arguments, session) -> migrate(text(arguments, 0), text(arguments, 1), session)),
        action("pause_migration", List.of(), (_, session) -> steer("pause", session)),
        action("resume_migration", List.of(), (_, session) -> steer("resume", session)),
        action("undo_migration", List.of(), (_, session) -> steer("undo", session)),
        action(
            "steer_migration",
            List.of(SqlType.INT8, SqlType.TEXT),
            (arguments, session) -> {
              long newest = Migration.TYPE.read(newest(session.entries())).id();
              boolean undoing = text(arguments, 1).equals("undo");
              Optional<Migration> undone =
                  lastThatActed(session)
                      .filter(each -> undoing && Objects.equals(arguments.getFirst(), each.id()));
              if (undone.isPresent()) {
                undo(undone.get(), session);
                return;
              }
              if (!Objects.equals(arguments.getFirst(), newest)) {
                throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "migration " + arguments.getFirst() + " is not the newest; " + newest + " is");
              }
              steer(text(arguments, 1), session);
            }));
  }

  private void steer(String action, SessionInfo session) {
    switch (action) {
      case "pause" -> change(session, Set.of(State.RUNNING), State.PAUSED);
      case "resume" -> change(session, Set.of(State.PAUSED, State.HALTED), State.RUNNING);
      case "undo" -> undo(lastRequest(session), session);
      default ->
          throw new SqlException(
              SqlState.INVALID_PARAMETER_VALUE, "the action must be 'pause', 'resume' or 'undo'");
    }
  }

  static Stream<Entry> records(Entries entries) {
    return entries.ofKind(Entry.Kind.RECORD).map(Item::entry);
  }

  private void migrate(String engine, String pattern, SessionInfo session) {
    if (!engine.equalsIgnoreCase("a") && !engine.equalsIgnoreCase("b")) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "the engine must be 'a' or 'b'");
    }
    Entries entries = session.entries();
    if (pattern.contains(TablePattern.ESCAPED_COMMA)
        && catalog.version() < TablePattern.ESCAPES_SINCE) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "a name with a comma can be chosen only once the upgrade is finalized");
    }
    requireMatch(pattern, session);
    Optional<Migration> last = Migration.newest(records(entries)).map(Migration.TYPE::read);
    if (last.isPresent() && last.get().state() == State.RUNNING) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "migration " + last.get().id() + " is still running; wait for it, or pause it");
    }
    commit(
        start(
            last.map(Migration::id).orElse(0L) + 1,
            Engine.valueOf(engine.toUpperCase(Locale.ROOT)),
            pattern,
            0,
            session));
  }

  /** A mistyped pattern must not pass for a move, or a dry run, that went well. */
  static void requireMatch(String pattern, SessionInfo session) {
    List<String> choices =
        TablePattern.choicesOf(pattern).stream().filter(choice -> !choice.isEmpty()).toList();
    for (String choice : choices.isEmpty() ? List.of(pattern) : choices) {
      if (!choice.equals("*") && tables(session).noneMatch(new TablePattern(choice)::matches)) {
        throw new SqlException(
            SqlState.UNDEFINED_TABLE,
            "no table matches \"" + choice + "\"" + nearMiss(choice, session));
      }
    }
  }

  private static Stream<TableName> tables(SessionInfo session) {
    return session
        .entries()
        .ofKind(Entry.Kind.TABLE)
        .flatMap(table -> EngineEvidence.nameOf(table.id(), session).stream());
  }

  /** Case counts, so that a move never takes a table that nobody named. */
  private static String nearMiss(String choice, SessionInfo session) {
    UnaryOperator<String> fold = text -> text.toLowerCase(Locale.ROOT);
    TablePattern folded = new TablePattern(fold.apply(choice));
    return tables(session)
        .filter(table ->
            folded.matches(
                new TableName(
                    fold.apply(table.database()),
                    fold.apply(table.schema()),
                    fold.apply(table.name()))))
        .findFirst()
        .map(table -> ", but " + table + " differs from it only in case")
        .orElse("");
  }

  private EntryChange start(long id, Engine to, String pattern, long undoes, SessionInfo session) {
    long now = System.currentTimeMillis();
    return Migration.TYPE.create(
        String.valueOf(id),
        writer.newId(),
        new Migration(
            id,
            to,
            pattern,
            undoes,
            session.sessionUser().name(),
            now,
            State.RUNNING,
            0,
            0,
            now,
            ""));
  }

  private static Entry newest(Entries entries) {
    return Migration.newest(records(entries))
        .orElseThrow(() ->
            new SqlException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "there has been no migration"));
  }

  private void change(SessionInfo session, Set<State> from, State to) {
    Entry entry = newest(session.entries());
    // The controller replaces the record at each wave, so it may take a few tries to come between
    // two.
    for (int attempt = 0; attempt < 100; attempt++) {
      Migration migration = Migration.TYPE.read(entry);
      if (!from.contains(migration.state())) {
        throw new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "migration "
                + migration.id()
                + " is "
                + migration.state().name().toLowerCase(Locale.ROOT));
      }
      String note =
          (to == State.PAUSED ? "paused by " : "resumed by ") + session.sessionUser().name();
      if (writer.commit(
          Migration.TYPE.replace(entry, migration.in(to, System.currentTimeMillis(), note)))) {
        return;
      }
      Entry.Name name = entry.name();
      entry =
          RetryBudget.waitFor(deadline -> Overdue.await(catalog.entry(name, deadline)))
              .orElseThrow();
    }
    throw new SqlException(SqlState.SERIALIZATION_FAILURE, "the migration keeps changing");
  }

  private static Optional<Migration> lastThatActed(SessionInfo session) {
    return Migration.lastThatActed(records(session.entries()).toList());
  }

  /** The newest, or the one that it repeated if that left it nothing to move. */
  private static Migration lastRequest(SessionInfo session) {
    Migration newest = Migration.TYPE.read(newest(session.entries()));
    return lastThatActed(session)
        .filter(first ->
            first.undoes() == 0
                && first.to() == newest.to()
                && first.pattern().equals(newest.pattern()))
        .orElse(newest);
  }

  private void undo(Migration last, SessionInfo session) {
    if (last.undoes() != 0) {
      throw new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "migration " + last.undoes() + " has been undone already, by migration " + last.id())
          .with(
              'H',
              last.state() == State.DONE
                  ? "Start a new migration to move the tables again."
                  : "Resume that one to finish it.");
    }
    if (last.state() == State.RUNNING) {
      change(session, Set.of(State.RUNNING), State.PAUSED);
      Effect.notePossible();
    }
    commit(
        start(
            Migration.TYPE.number(newest(session.entries())) + 1,
            last.to() == Engine.A ? Engine.B : Engine.A,
            last.pattern(),
            last.id(),
            session));
  }

  private void commit(EntryChange change) {
    if (!writer.commit(change)) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE, "another migration was started at the same time");
    }
  }
}
