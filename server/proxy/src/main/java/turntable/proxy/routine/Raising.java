package turntable.proxy.routine;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import turntable.proxy.session.Session;
import turntable.proxy.settings.Settings;
import turntable.sql.Conditions;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.WorkMemory;
import turntable.sql.syntax.Procedural;

/** RAISE, and which errors a handler takes. */
record Raising(Session session, Locals frame, SqlRunner sql) {
  private static final Map<String, Character> FIELDS =
      Map.of(
          "errcode",
          'C',
          "message",
          'M',
          "detail",
          'D',
          "hint",
          'H',
          "column",
          'c',
          "constraint",
          'n',
          "datatype",
          'd',
          "table",
          't',
          "schema",
          's');
  private static final Map<String, Character> DIAGNOSTICS =
      Map.of(
          "pg_exception_detail",
          'D',
          "pg_exception_hint",
          'H',
          "pg_exception_context",
          'W',
          "column_name",
          'c',
          "constraint_name",
          'n',
          "pg_datatype_name",
          'd',
          "table_name",
          't',
          "schema_name",
          's');
  private static final List<String> LEVELS = List.of("debug", "log", "notice", "warning", "error");

  /** A deep recursion would otherwise send a line for each level. */
  private static final int MAX_CONTEXT_LENGTH = 8_000;

  void raise(Procedural.Raise raise) {
    Map<Character, String> fields = new HashMap<>();
    if (raise.condition() != null) {
      fields.put('C', raise.condition());
    } else if (!raise.format().isEmpty()) {
      StringBuilder message = new StringBuilder(raise.format().getFirst());
      for (int i = 0; i < raise.arguments().size(); i++) {
        message
            .append(Objects.requireNonNullElse(text(raise.arguments().get(i)), "<NULL>"))
            .append(raise.format().get(i + 1));
        WorkMemory.expectValue(message.length());
      }
      fields.put('M', message.toString());
    }
    raise
        .options()
        .forEach((option, value) -> {
          String text = text(value);
          if (text == null) {
            throw new SqlException(
                SqlState.NULL_VALUE_NOT_ALLOWED, "RAISE statement option cannot be null");
          }
          if (fields.put(FIELDS.get(option), text) != null) {
            throw new SqlException(
                SqlState.SYNTAX_ERROR,
                "RAISE option already specified: " + option.toUpperCase(Locale.ROOT));
          }
        });
    SqlState state =
        switch (raise.level()) {
          case "exception" -> SqlState.RAISE_EXCEPTION;
          case "warning" -> SqlState.WARNING;
          default -> SqlState.SUCCESSFUL_COMPLETION;
        };
    String message =
        Objects.requireNonNullElse(fields.remove('M'), fields.getOrDefault('C', state.code()));
    fields.computeIfPresent('C', (_, condition) -> Conditions.codesOf(condition).getFirst());
    SqlException raised = new SqlException(state, message, fields);
    if (state == SqlState.RAISE_EXCEPTION) {
      throw raised;
    }
    if (raise.level().equals("info")
        || LEVELS.indexOf(raise.level())
            >= LEVELS.indexOf(session.settings().values().get(Settings.MIN_MESSAGES))) {
      session.nesting().noteEffect();
      session.notices().send(raise.level().toUpperCase(Locale.ROOT), raised);
    }
  }

  static boolean checksAssertions(Session session) {
    return !"off".equals(session.settings().find("plpgsql.check_asserts"));
  }

  void check(Procedural.Assert assertion) {
    if (checksAssertions(session) && !sql.holds(assertion.condition())) {
      throw new SqlException(
          SqlState.ASSERT_FAILURE,
          Objects.requireNonNullElse(
              assertion.message() == null ? null : text(assertion.message()), "assertion failed"));
    }
  }

  private @Nullable String text(Procedural.Sql value) {
    return sql.value(value).text(frame.environment());
  }

  /**
   * A fault or a missing feature must not send a routine down a path that it would not take in
   * PostgreSQL. So OTHERS takes no error of Turntable's own, and no handler takes a refusal, or an
   * overflow of this process's stack.
   */
  boolean isTakenBy(SqlException error, Procedural.Handler handler) {
    boolean own = error.origin() == SqlException.Origin.TURNTABLE;
    if (isFatal(error) || (own && error.state().code().matches("40001|54001"))) {
      return false;
    }
    return handler.conditions().stream()
        .anyMatch(condition ->
            condition.equals(Procedural.Handler.OTHERS)
                ? !own && !error.code().matches("57014|P0004")
                : Conditions.covers(condition, error.code()));
  }

  /** It comes from the cluster or from a cancel, and says nothing of the statement. */
  static boolean isFatal(SqlException error) {
    return error.state().code().matches("(08|57|58|72|XX)...");
  }

  static String diagnostic(SqlException error, String item) {
    return switch (item) {
      case "returned_sqlstate" -> error.code();
      case "message_text" -> error.getMessage();
      default -> error.fields().getOrDefault(DIAGNOSTICS.get(item), "");
    };
  }

  /** Adds a line to the error's context. Its position is not one in the client's statement. */
  static SqlException inContext(SqlException error, String place) {
    String inner = error.fields().get('W');
    return error
        .without('P')
        .with(
            'W',
            inner == null
                ? place
                : inner.length() > MAX_CONTEXT_LENGTH ? inner : inner + "\n" + place);
  }
}
