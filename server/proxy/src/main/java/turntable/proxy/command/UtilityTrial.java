package turntable.proxy.command;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Entries;
import turntable.proxy.copy.CopyOptions;
import turntable.proxy.ddl.SchemaChanges;
import turntable.proxy.ddl.Vacuums;
import turntable.proxy.ddl.access.AccessChanges;
import turntable.proxy.ddl.edit.ClusterSettings;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.edit.TableLocks;
import turntable.proxy.session.Session;
import turntable.proxy.session.SessionRoles;
import turntable.proxy.session.SessionSettings;
import turntable.proxy.settings.Settings;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Definition;
import turntable.sql.syntax.AccessChange;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.syntax.Statement;
import turntable.sql.syntax.TriggerChange;

/**
 * Throws the error that a statement other than a query or a write would get, without running it.
 * The statement comes from a log, so what depends on its session or its moment is let pass.
 */
public record UtilityTrial(Session session, Entries entries) {
  /** The definitions come from a dump, which may already have what a logged change did. */
  private static final Set<SqlState> MADE_ALREADY =
      Set.of(
          SqlState.DUPLICATE_COLUMN,
          SqlState.DUPLICATE_DATABASE,
          SqlState.DUPLICATE_OBJECT,
          SqlState.DUPLICATE_SCHEMA,
          SqlState.DUPLICATE_TABLE);

  private static final Set<SqlState> GONE_ALREADY =
      Set.of(
          SqlState.INVALID_SCHEMA_NAME,
          SqlState.UNDEFINED_COLUMN,
          SqlState.UNDEFINED_OBJECT,
          SqlState.UNDEFINED_TABLE,
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST);

  /** Returns the definitions as it would leave them. */
  public Entries check(Statement statement) {
    try {
      Editor editor = new Editor(new TrialWorkspace(session, entries));
      check(statement, editor);
      return editor.entries();
    } catch (SqlException refusal) {
      if (!MADE_ALREADY.contains(refusal.state())
          && !(removesName(statement) && GONE_ALREADY.contains(refusal.state()))) {
        throw refusal;
      }
    }
    return entries;
  }

  private static boolean removesName(Statement statement) {
    return statement instanceof SchemaChange.Drop
        || statement instanceof AccessChange.DropRole
        || statement instanceof SchemaChange.OfTriggers(TriggerChange.Drop _)
        || statement instanceof SchemaChange.OfTriggers(TriggerChange.Rename _)
        || (statement instanceof SchemaChange.Alter alter
            && alter.alterations().stream().allMatch(UtilityTrial::removesName));
  }

  private static boolean removesName(SchemaChange.Alteration alteration) {
    return switch (alteration) {
      case SchemaChange.DropColumn _,
          SchemaChange.DropConstraint _,
          SchemaChange.RenameColumn _,
          SchemaChange.RenameConstraint _,
          SchemaChange.RenameTo _,
          SchemaChange.SetSchema _ ->
          true;
      default -> false;
    };
  }

  private void check(Statement statement, Editor editor) {
    switch (statement) {
      // Even a try would wait for the database's sessions, or end them.
      case SchemaChange.DropDatabase _ -> {}
      case SchemaChange change -> SchemaChanges.apply(change, editor);
      case AccessChange change -> AccessChanges.apply(change, editor);
      case Statement.AlterSystem alter -> ClusterSettings.alter(alter, editor);
      case Statement.Vacuum vacuum -> Vacuums.check(vacuum, editor);
      case Statement.LockTable lock -> TableLocks.lock(lock, editor);
      case Statement.CallProcedure call when !RoutineCommands.isStored(call) ->
          new ProcedureCall(session, call);
      case Statement.Begin begin -> checkModes(begin.modes());
      case Statement.SetTransaction set -> checkModes(set.modes());
      case Statement.SetSetting set -> checkSetting(set.name(), set.values());
      case Statement.Reset(String name) when name != null -> checkSetting(name, List.of());
      case Statement.Show(String name) when name != null -> checkSetting(name, List.of());
      case Statement.CopyFrom copy -> checkCopy(copy.options(), true, copy.table(), editor);
      case Statement.CopyTo copy -> {
        if (copy.table() != null) {
          CopyCommands.requireNoCatalog(copy.table(), editor);
        }
        checkCopy(copy.options(), false, copy.table(), editor);
      }
      case Statement.Explain explain -> Explanation.check(explain);
      case Statement.Plannable _,
          Statement.CallProcedure _,
          Statement.Do _,
          Statement.SubscriptionChange _,
          Statement.TransactionControl _,
          Statement.SessionCommand _,
          Statement.CursorCommand _ -> {}
    }
  }

  private static void checkModes(Statement.TransactionModes modes) {
    if (modes.isolation() != null) {
      Settings.check(Settings.ISOLATION, modes.isolation().name().replace('_', ' '));
    }
  }

  private void checkSetting(String name, List<String> values) {
    if (values.isEmpty()) {
      // A name with a dot may be one that the logged session made.
      if (!name.contains(".") && new SessionSettings(session).find(name, () -> entries) == null) {
        throw Settings.unrecognized(name);
      }
      return;
    }
    String value = Settings.check(name, Settings.join(name, values));
    if (name.equalsIgnoreCase(Settings.SESSION_AUTHORIZATION)
        || (name.equalsIgnoreCase(Settings.ROLE) && !value.equals(Settings.NO_ROLE))) {
      SessionRoles.find(value, entries);
    }
  }

  private static void checkCopy(
      List<Statement.Option> options, boolean from, @Nullable QualifiedName table, Editor editor) {
    CopyOptions.of(
        options,
        from,
        table == null
            ? options.stream().flatMap(option -> option.values().stream()).toList()
            : Editor.columns(editor.relation(table)).stream()
                .map(Definition.TableColumn::name)
                .toList());
  }
}
