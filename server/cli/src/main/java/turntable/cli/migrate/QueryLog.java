package turntable.cli.migrate;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import turntable.controlapi.Caller;
import turntable.sql.SqlException;
import turntable.sql.parse.Parser;
import turntable.sql.parse.Shape;

/** The different statements in PostgreSQL's logs or statistics, each with how often it came. */
final class QueryLog {
  /** As many as the controller remembers. */
  private static final int MAX_STATEMENTS = 50_000;

  private static final Pattern MESSAGE =
      Pattern.compile(
          "(?:duration: \\S+ ms  )?(?:statement|execute(?! fetch) [^:]*): (.*)", Pattern.DOTALL);
  private static final int CSVLOG_USER = 1;
  private static final int CSVLOG_DATABASE = 2;
  private static final int CSVLOG_SESSION = 5;
  private static final int CSVLOG_MESSAGE = 13;
  private static final int CSVLOG_APPLICATION = 22;

  /**
   * {@code text} is the first of those that differ only in their literals. {@code before} makes the
   * relations that it needs.
   */
  record Logged(List<String> before, String text, Context place, Caller caller, long count) {}

  /** What decides a statement's meaning. {@code database} is empty if the log does not say. */
  record Context(String database, Map<String, String> settings) {}

  private record Key(List<Object> before, Object shape, Context place, Caller caller) {}

  private final Map<String, LoggedSession> sessions = new HashMap<>();

  private final Map<Key, Logged> statements = new LinkedHashMap<>();

  List<Logged> statements() {
    return List.copyOf(statements.values());
  }

  void readCsvlog(Path file) throws IOException {
    try (MappingIterator<List<String>> lines =
        new CsvMapper()
            .enable(CsvParser.Feature.SKIP_EMPTY_LINES)
            .readerForListOf(String.class)
            .with(CsvParser.Feature.WRAP_AS_ARRAY)
            .readValues(file.toFile())) {
      while (lines.hasNextValue()) {
        List<String> line = lines.nextValue();
        if (line.size() <= CSVLOG_APPLICATION) {
          throw new IllegalArgumentException(
              file
                  + " is not a csvlog: line "
                  + lines.getCurrentLocation().getLineNr()
                  + " follows a record of only "
                  + line.size()
                  + " fields");
        }
        addMessage(
            line.get(CSVLOG_MESSAGE),
            line.get(CSVLOG_DATABASE),
            line.get(CSVLOG_SESSION),
            new Caller(line.get(CSVLOG_USER), line.get(CSVLOG_APPLICATION)));
      }
    }
  }

  void readJsonlog(Path file) throws IOException {
    try (MappingIterator<JsonNode> lines =
        new ObjectMapper().readerFor(JsonNode.class).readValues(file.toFile())) {
      while (lines.hasNextValue()) {
        JsonNode line = lines.nextValue();
        addMessage(
            line.path("message").asText(),
            line.path("dbname").asText(),
            line.path("session_id").asText(),
            new Caller(line.path("user").asText(), line.path("application_name").asText()));
      }
    }
  }

  /** CSV with a header, and the columns query and perhaps calls and role. */
  void readStatistics(Path file) throws IOException {
    try (MappingIterator<Map<String, String>> lines =
        new CsvMapper()
            .enable(CsvParser.Feature.SKIP_EMPTY_LINES)
            .readerForMapOf(String.class)
            .with(CsvSchema.emptySchema().withHeader())
            .readValues(file.toFile())) {
      while (lines.hasNextValue()) {
        Map<String, String> line = lines.nextValue();
        String query = line.get("query");
        if (query == null) {
          throw new IllegalArgumentException(
              file + " needs a header line with the column \"query\"");
        }
        add(
            List.of(),
            query,
            new Context(line.getOrDefault("datname", ""), Map.of()),
            new Caller(line.getOrDefault("role", ""), ""),
            Long.parseLong(line.getOrDefault("calls", "1")));
      }
    }
  }

  private void addMessage(String message, String database, String sessionId, Caller caller) {
    Matcher line = MESSAGE.matcher(message);
    if (!line.matches()) {
      return;
    }
    String key = sessionId + " " + database;
    LoggedSession session = sessions.computeIfAbsent(key, _ -> new LoggedSession());
    try {
      for (var statement : Parser.parse(line.group(1), database)) {
        add(
            session.relations.neededBy(statement.text()),
            statement.text(),
            new Context(database, session.settings()),
            caller,
            1);
        session.follow(statement.tree());
        session.relations.follow(statement);
      }
    } catch (SqlException _) {
      // Its check reports the error.
      add(List.of(), line.group(1), new Context(database, session.settings()), caller, 1);
    }
    session.endLine();
    if (session.isAsNew()) {
      sessions.remove(key);
    }
  }

  private void add(List<String> before, String text, Context place, Caller caller, long count) {
    statements.merge(
        new Key(before.stream().map(QueryLog::shapeOf).toList(), shapeOf(text), place, caller),
        new Logged(before, text, place, caller, count),
        (first, _) ->
            new Logged(first.before(), first.text(), place, caller, first.count() + count));
    if (statements.size() > MAX_STATEMENTS) {
      throw new IllegalArgumentException(
          "the log has over " + MAX_STATEMENTS + " different statements; give it in parts");
    }
  }

  private static Object shapeOf(String text) {
    try {
      Shape shape = Shape.of(text);
      return shape == null ? text : shape.key();
    } catch (SqlException _) {
      return text;
    }
  }
}
