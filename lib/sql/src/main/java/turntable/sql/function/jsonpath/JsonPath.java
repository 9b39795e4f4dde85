package turntable.sql.function.jsonpath;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.sql.type.Environment;
import turntable.sql.type.Json;

/** A parsed path. In lax mode, arrays are unwrapped and missing parts skipped as needed. */
public final class JsonPath {
  private final boolean lax;
  private final Step root;

  JsonPath(boolean lax, Step root) {
    this.lax = lax;
    this.root = root;
  }

  public static JsonPath parse(String text) {
    return PathParser.parse(text);
  }

  /** The values found. With {@code silent}, those found before any error in the data. */
  public List<Json> query(
      Json document, Json.Fields variables, boolean silent, Environment environment) {
    List<Json> found = new ArrayList<>();
    Walk walk = new Walk(lax, document, variables, environment, document, 0, new AtomicInteger());
    Supplier<Boolean> search = () -> walk.each(root, value -> Walk.keep(value, found));
    var _ = silent ? Walk.unlessFailed(search) : search.get();
    return found;
  }

  /** Whether it finds anything. With {@code silent}, null after an error in the data. */
  public @Nullable Boolean exists(
      Json document, Json.Fields variables, boolean silent, Environment environment) {
    Supplier<Boolean> search =
        () ->
            new Walk(lax, document, variables, environment, document, 0, new AtomicInteger())
                .findsAny(root);
    return silent ? Walk.unlessFailed(search) : search.get();
  }
}
