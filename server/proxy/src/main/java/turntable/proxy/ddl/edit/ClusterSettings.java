package turntable.proxy.ddl.edit;

import java.util.List;
import java.util.stream.Stream;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Entry;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.settings.Settings;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.StoredObject;
import turntable.sql.syntax.Statement;

/** The settings that administrators change for the whole cluster, with ALTER SYSTEM. */
public final class ClusterSettings {
  private ClusterSettings() {}

  public static Engine defaultEngine(Entries entries) {
    return engine(valueOf(Settings.DEFAULT_ENGINE, entries));
  }

  public static String valueOf(String key, Entries entries) {
    Item stored = entries.setting(key);
    return stored == null
        ? Settings.checkForCluster(key, List.of())
        : ((StoredObject.Setting) stored.object()).value();
  }

  /** Returns the command tag. */
  public static String alter(Statement.AlterSystem alter, Editor editor) {
    editor.rights().requireAdministrator("execute ALTER SYSTEM");
    if (alter.name() != null && !Settings.OF_CLUSTER.contains(alter.name())) {
      throw SqlException.unsupported("ALTER SYSTEM for " + alter.name())
          .with('H', "ALTER ROLE ... SET gives a role's sessions their own settings.");
    }
    for (String key : alter.name() == null ? Settings.OF_CLUSTER : List.of(alter.name())) {
      StoredObject value = new StoredObject.Setting(Settings.checkForCluster(key, alter.values()));
      Item stored = editor.entries().setting(key);
      if (stored == null) {
        editor.create(new Entry.Name(Entry.Space.SETTING, 0, key), Entry.Kind.SETTING, value);
      } else {
        editor.replace(stored, value);
      }
    }
    return "ALTER SYSTEM";
  }

  public static Engine engine(String name) {
    return Stream.of(Engine.values())
        .filter(engine -> engine.name().equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(() ->
            new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE, "there is no engine \"" + name + "\"")
                .with('H', "The engines are a and b."));
  }
}
