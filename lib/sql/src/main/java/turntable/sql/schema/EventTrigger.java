package turntable.sql.schema;

import java.util.List;

/**
 * A function that runs after each schema change in its database.
 *
 * @param tags the commands that fire it; none for all
 * @param enabled as in pg_event_trigger
 */
public record EventTrigger(
    long id, String name, long owner, long functionId, List<String> tags, String enabled) {
  public static final String EVENT = "ddl_command_end";

  public boolean firesFor(String tag, boolean replica) {
    return (enabled.equals("A") || enabled.equals(replica ? "R" : "O"))
        && (tags.isEmpty() || tags.contains(tag));
  }
}
