package turntable.proxy.ddl.table;

import turntable.catalog.api.EntryChange;
import turntable.controlapi.Quarantine;
import turntable.metadata.Item;
import turntable.proxy.ddl.edit.Editor;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Keeps rows verified against engine A when a command moves them to another stored table. */
final class Verification {
  private Verification() {}

  static void passOn(Item from, Item to, Editor editor) {
    Item record = editor.entries().byName(Quarantine.TYPE.name(Quarantine.KEY));
    // Unless this commits only on the same record, a table that is verified meanwhile would be
    // lost.
    if (record == null) {
      editor.workspace().stage(new EntryChange.RequireFree(Quarantine.TYPE.name(Quarantine.KEY)));
      return;
    }
    Quarantine quarantine = Quarantine.TYPE.read(record.entry());
    if (quarantine.verified().contains(from.id()) && !quarantine.verified().contains(to.id())) {
      editor
          .workspace()
          .stage(Quarantine.TYPE.replace(record.entry(), quarantine.verifying(to.id(), true)));
      editor
          .workspace()
          .notice(
              new SqlException(
                  SqlState.SUCCESSFUL_COMPLETION,
                  "table \"%s\" is now verified against engine A, as \"%s\" was"
                      .formatted(to.name(), from.name())));
    } else {
      editor.workspace().stage(new EntryChange.Require(record.id(), record.entry().definedAt()));
    }
  }
}
