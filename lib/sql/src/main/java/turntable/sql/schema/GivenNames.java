package turntable.sql.schema;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Only what a statement named at the proxy, so that each name resolves as it did there. */
public record GivenNames(List<Relation> relations, List<String> searchPath) implements Namespace {
  @Override
  public List<Relation> routines(String schema, String name) {
    return Routine.inSlots(this, schema, name);
  }

  private static final String TEMPORARY = "pg_temp";

  @Override
  public List<Relation> partitionsOf(Relation table) {
    return relations.stream()
        .filter(each ->
            each.definition() instanceof Definition.View view
                && view.partition() != null
                && view.dependencies().getFirst().id() == table.id())
        .toList();
  }

  @Override
  public @Nullable Relation find(long id) {
    return relations.stream().filter(each -> each.id() == id).findFirst().orElse(null);
  }

  @Override
  public @Nullable Relation find(String schema, String name) {
    for (Relation relation : relations) {
      boolean inSchema =
          relation.schema().equals(schema)
              || (schema.equals(TEMPORARY) && relation.schema().startsWith(TEMPORARY));
      if (inSchema && relation.name().equals(name)) {
        return relation;
      }
    }
    return null;
  }
}
