package turntable.control.subscription;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.net.URLDecoder;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import turntable.client.Endpoint;
import turntable.sql.SqlState;

/** Reads libpq's two forms of connection string. No error repeats a value, which may be secret. */
final class ConnectionString {
  private static final int MAX_LENGTH = 2_000;
  private static final Pattern PAIR =
      Pattern.compile(
          "\\G(\\w+)\\s*=\\s*(?:'((?:[^'\\\\]|\\\\.)*+)'|(?!')((?:[^\\s\\\\]|\\\\.)*+))\\s*");
  private static final Pattern URI =
      Pattern.compile(
          "postgres(?:ql)?://(?:(?<user>[^:@/]*)(?::(?<password>[^@/]*))?@)?(?<host>\\[[^]]*]|[^:/?]*)"
              + "(?::(?<port>[^/?]*))?(?:/(?<dbname>[^?]*))?(?:\\?(?<options>.*))?");

  /** The driver's names for libpq's other settings. */
  private static final Map<String, String> SETTINGS =
      Map.of(
          "sslmode", "sslmode",
          "sslrootcert", "sslrootcert",
          "connect_timeout", "connectTimeout",
          "application_name", "ApplicationName");

  private ConnectionString() {}

  static Endpoint parse(String text) throws SQLException {
    if (text.length() > MAX_LENGTH) {
      throw invalid("it has over " + MAX_LENGTH + " characters");
    }
    Matcher uri = URI.matcher(text.strip());
    Map<String, String> given = uri.matches() ? ofUri(uri) : ofPairs(text.strip());
    given.values().removeIf(String::isEmpty);
    String host = requireNonNullElse(given.remove("host"), "");
    String port = requireNonNullElse(given.remove("port"), "5432");
    String user = given.remove("user");
    if (!host.matches("[\\w.:-]+|\\[[\\w.:]+]") || !port.matches("\\d{1,5}") || user == null) {
      throw invalid("it must name one TCP host, at most one port, and a user");
    }
    String database = requireNonNullElse(given.remove("dbname"), user);
    String password = requireNonNullElse(given.remove("password"), "");
    Map<String, String> settings = new HashMap<>();
    for (Map.Entry<String, String> option : given.entrySet()) {
      String setting = SETTINGS.get(option.getKey());
      if (setting == null) {
        throw Sql.refusal(
            SqlState.FEATURE_NOT_SUPPORTED,
            "the connection option \"%s\" is not supported",
            option.getKey());
      }
      settings.put(setting, option.getValue());
    }
    String address = (host.matches("[^\\[]*:.*") ? "[" + host + "]" : host) + ":" + port;
    return new Endpoint(
        List.of(address), Integer.parseInt(port), database, user, password, settings);
  }

  private static Map<String, String> ofPairs(String text) throws SQLException {
    Map<String, String> given = new HashMap<>();
    int end = 0;
    for (Matcher pair = PAIR.matcher(text); pair.find(); end = pair.end()) {
      String value = requireNonNullElse(pair.group(2), pair.group(3));
      given.put(pair.group(1), value.replaceAll("\\\\(.)", "$1"));
    }
    if (end < text.length()) {
      throw invalid("expected name=value at character " + (end + 1));
    }
    return given;
  }

  private static Map<String, String> ofUri(Matcher uri) throws SQLException {
    Map<String, String> given = new HashMap<>();
    for (String part : List.of("user", "password", "host", "port", "dbname")) {
      given.put(part, decode(requireNonNullElse(uri.group(part), "")));
    }
    for (String option : requireNonNullElse(uri.group("options"), "").split("&", -1)) {
      String[] sides = option.split("=", 2);
      if (sides.length == 2 && sides[0].matches("\\w+")) {
        given.put(sides[0], decode(sides[1]));
      } else if (!option.isEmpty()) {
        throw invalid("an option is not name=value");
      }
    }
    return given;
  }

  private static String decode(String text) throws SQLException {
    try {
      return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
    } catch (IllegalArgumentException _) {
      throw invalid("a percent sign lacks its two digits");
    }
  }

  private static SQLException invalid(String why) {
    return Sql.refusal(SqlState.SYNTAX_ERROR, "invalid connection string: %s", why);
  }
}
