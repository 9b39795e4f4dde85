package turntable.controlapi;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * Reads the two forms of connection string by libpq's rules. No error repeats any of the text,
 * since a slip can put the password in the place of any name or value.
 */
public final class ConnectionOptions {
  private static final int MAX_LENGTH = 2_000;

  private static final Set<String> SUPPORTED =
      Set.of(
          "host port dbname user password sslmode sslrootcert connect_timeout application_name"
              .split(" "));

  /** The other options of PostgreSQL 15's libpq. */
  private static final Set<String> UNSUPPORTED =
      Set.of(
          """
          service passfile channel_binding hostaddr client_encoding options fallback_application_name
          keepalives keepalives_idle keepalives_interval keepalives_count tcp_user_timeout
          sslcompression sslcert sslkey sslpassword sslcrl sslcrldir sslsni requirepeer requiressl
          ssl_min_protocol_version ssl_max_protocol_version gssencmode krbsrvname gsslib replication
          target_session_attrs
          """
              .split("\\s"));

  /** Space after the sign is skipped, so an empty value takes the next pair for its own. */
  private static final Pattern PAIR =
      Pattern.compile(
          "\\G\\s*+([^=\\s]*+)\\s*+=\\s*+(?:'((?:[^'\\\\]|\\\\.)*+)'|(?!')((?:[^\\s\\\\]|\\\\.)*+)\\\\?)",
          Pattern.DOTALL);

  private static final Pattern URI =
      Pattern.compile("postgres(?:ql)?://(?:([^:@/]*+)(?::([^@/]*+))?@)?+");

  private static final Pattern ADDRESS =
      Pattern.compile("(?:\\[([^]]++)]|(?!\\[)([^:/?,]*+))(?::([^/?,]*+))?");

  private static final Pattern PATH = Pattern.compile("(?:/([^?]*+))?(?:\\?(.*))?", Pattern.DOTALL);

  private final String text;
  private final Map<String, String> options = new HashMap<>();

  private ConnectionOptions(String text) {
    this.text = text;
  }

  /** The options that have a value, by name. The values are not checked. */
  public static Map<String, String> parse(String text) {
    if (text.length() > MAX_LENGTH) {
      throw malformed("it has over " + MAX_LENGTH + " characters");
    }
    ConnectionOptions read = new ConnectionOptions(text);
    Matcher uri = URI.matcher(text);
    if (uri.lookingAt()) {
      read.readUri(uri);
    } else {
      read.readPairs();
    }
    read.options.values().removeIf(String::isEmpty);
    for (String name : read.options.keySet()) {
      if (!SUPPORTED.contains(name)) {
        throw SqlException.unsupported("the connection option \"" + name + "\"");
      }
    }
    return read.options;
  }

  private void readPairs() {
    int end = 0;
    for (Matcher pair = PAIR.matcher(text); pair.find(); end = pair.end()) {
      String value = requireNonNullElse(pair.group(2), pair.group(3));
      put(pair.group(1), value.replaceAll("(?s)\\\\(.)", "$1"));
    }
    if (!text.substring(end).matches("\\s*")) {
      throw malformed("expected name=value after character " + end);
    }
  }

  private void readUri(Matcher start) {
    put("user", decode(requireNonNullElse(start.group(1), "")));
    put("password", decode(requireNonNullElse(start.group(2), "")));
    Matcher path = PATH.matcher(text).region(readAddresses(start.end()), text.length());
    if (!path.matches()) {
      throw malformed("an unexpected character follows an IPv6 address");
    }
    put("dbname", decode(requireNonNullElse(path.group(1), "")));
    List<String> parameters = List.of(requireNonNullElse(path.group(2), "").split("&", -1));
    parameters
        .subList(0, parameters.size() - (parameters.getLast().isEmpty() ? 1 : 0))
        .forEach(this::readParameter);
  }

  /** Returns where they end. */
  private int readAddresses(int from) {
    List<String> hosts = new ArrayList<>();
    List<String> ports = new ArrayList<>();
    Matcher address = ADDRESS.matcher(text);
    do {
      if (!address.region(from, text.length()).lookingAt()) {
        throw malformed("an IPv6 address is empty, or lacks its closing bracket");
      }
      hosts.add(requireNonNullElse(address.group(1), address.group(2)));
      ports.add(requireNonNullElse(address.group(3), ""));
      from = address.end() + 1;
    } while (text.startsWith(",", address.end()));
    put("host", decode(String.join(",", hosts)));
    put("port", decode(String.join(",", ports)));
    return address.end();
  }

  private void readParameter(String parameter) {
    String[] sides = parameter.split("=", -1);
    if (sides.length != 2) {
      throw malformed("a parameter must have exactly one \"=\"");
    }
    String name = decode(sides[0]);
    String value = decode(sides[1]);
    if (name.equals("ssl") && value.equals("true")) {
      put("sslmode", "require");
    } else {
      put(name, value);
    }
  }

  private void put(String name, String value) {
    if (!SUPPORTED.contains(name) && !UNSUPPORTED.contains(name)) {
      throw malformed("it has an unknown option; quote a value that has a space");
    }
    options.put(name, value);
  }

  private static String decode(String encoded) {
    if (!encoded.matches("(?:[^%]|%(?!00)\\p{XDigit}{2})*+")) {
      throw malformed("a percent sign must have two digits, other than 00");
    }
    return URLDecoder.decode(encoded.replace("+", "%2B"), UTF_8);
  }

  private static SqlException malformed(String why) {
    return new SqlException(SqlState.SYNTAX_ERROR, "invalid connection string syntax: " + why);
  }
}
