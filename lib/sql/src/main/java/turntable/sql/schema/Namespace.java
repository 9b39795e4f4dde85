package turntable.sql.schema;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The relations that one statement can name. */
public interface Namespace {
  Namespace EMPTY =
      new Namespace() {
        @Override
        public List<String> searchPath() {
          return List.of();
        }

        @Override
        public @Nullable Relation find(String schema, String name) {
          return null;
        }
      };

  /** Finds a relation in one schema. */
  @Nullable Relation find(String schema, String name);

  /** The schemas tried for a bare name, in order, the implicit ones included. */
  List<String> searchPath();
}
