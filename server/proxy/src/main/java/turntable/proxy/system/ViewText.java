package turntable.proxy.system;

import org.jspecify.annotations.Nullable;
import turntable.sql.schema.MissingRelations;
import turntable.sql.show.Definitions;
import turntable.sql.syntax.QualifiedName;

/**
 * A view's query, with the names by which this session would find what it reads. pg_dump relies on
 * it.
 */
record ViewText(Directory directory) {
  static @Nullable String of(RelationInfo relation, boolean pretty, Directory directory) {
    return relation.view() == null
        ? null
        : directory.withholds(relation)
            ? Directory.WITHHELD
            : directory
                    .definitions(relation, pretty)
                    .view(relation.asView(), new ViewText(directory)::source)
                + ";";
  }

  Definitions.Source source(QualifiedName name) {
    RelationInfo now =
        name.id() == 0
            ? directory.resolve(name.schema(), name.name())
            : directory.relation(name.id());
    if (now == null) {
      throw MissingRelations.error(name);
    }
    return new Definitions.Source(
        directory.shortestName(now), now.qualifiedName(), now.name(), now.columns());
  }
}
