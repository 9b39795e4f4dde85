package turntable.sql.bind;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.syntax.Spelling;

/**
 * Some forms that PostgreSQL rejects have been accepted here, and stored in views, checks and
 * indexes. Those keep their meaning, so the errors are only for the text that a client has sent.
 */
public final class ClientText {
  private static final ScopedValue<Object> TREE = ScopedValue.newInstance();

  private ClientText() {}

  public static <T> T bind(Object tree, Supplier<T> binding) {
    return ScopedValue.where(TREE, tree).call(binding::get);
  }

  /** Throws if this very piece of syntax is the client's. */
  @SuppressWarnings("ReferenceEquality")
  static void reject(@Nullable Object written, Supplier<SqlException> error) {
    if (TREE.isBound() && Spelling.parts(TREE.get()).stream().anyMatch(part -> part == written)) {
      throw error.get();
    }
  }
}
