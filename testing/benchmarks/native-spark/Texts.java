import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;

/** The generator's own texts of the queries. Each file ends with its query, after any views. */
final class Texts {
  static final int QUERIES = 22;

  private Texts() {}

  static String query(int number) throws IOException {
    // Spark has no such literal.
    return statements(number).getLast().replaceAll("decimal '([0-9.]+)'", "$1");
  }

  static List<String> views() throws IOException {
    List<String> views = new ArrayList<>();
    for (int number = 1; number <= QUERIES; number++) {
      views.addAll(statements(number));
      views.removeLast();
    }
    return views;
  }

  private static List<String> statements(int number) throws IOException {
    try (InputStream in = TpchTable.class.getResourceAsStream("queries/q" + number + ".sql")) {
      return List.of(new String(in.readAllBytes()).replaceAll("--.*", "").strip().split(";"));
    }
  }
}
