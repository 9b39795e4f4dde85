package turntable.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A type as written. The standard's spellings arrive as PostgreSQL's own names, so {@code double
 * precision} is {@code float8}.
 *
 * @param intervalFields the fields after INTERVAL, such as {@code day to second}
 */
public record TypeName(
    QualifiedName name, List<Integer> modifiers, @Nullable String intervalFields, boolean array) {}
