package turntable.proxy.copy;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.proxy.settings.Options;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.syntax.Statement;

/** The options of one COPY, checked. The three sets hold the positions of columns. */
public record CopyOptions(
    Format format,
    byte delimiter,
    String nullText,
    Header header,
    byte quote,
    byte escape,
    BitSet forceQuote,
    BitSet forceNotNull,
    BitSet forceNull,
    Charset charset) {
  enum Format {
    TEXT,
    CSV,
    BINARY,
    PARQUET
  }

  enum Header {
    NONE,
    PRESENT,
    MATCH
  }

  /** What starts the binary format. */
  static byte[] signature() {
    return "PGCOPY\n\377\r\n\0".getBytes(StandardCharsets.ISO_8859_1);
  }

  private static final Set<String> KNOWN =
      Set.of(
          "format",
          "freeze",
          "delimiter",
          "null",
          "header",
          "quote",
          "escape",
          "force_quote",
          "force_not_null",
          "force_null",
          "encoding");

  /** Only encodings in which every byte under 128 is that ASCII character. */
  private static final Map<String, String> CHARSETS =
      Map.ofEntries(
          Map.entry("UTF8", "UTF-8"),
          Map.entry("UNICODE", "UTF-8"),
          Map.entry("SQLASCII", "UTF-8"),
          Map.entry("LATIN1", "ISO-8859-1"),
          Map.entry("ISO88591", "ISO-8859-1"),
          Map.entry("LATIN2", "ISO-8859-2"),
          Map.entry("ISO88592", "ISO-8859-2"),
          Map.entry("LATIN9", "ISO-8859-15"),
          Map.entry("ISO885915", "ISO-8859-15"),
          Map.entry("KOI8R", "KOI8-R"),
          Map.entry("WIN1250", "windows-1250"),
          Map.entry("WINDOWS1250", "windows-1250"),
          Map.entry("WIN1251", "windows-1251"),
          Map.entry("WINDOWS1251", "windows-1251"),
          Map.entry("WIN1252", "windows-1252"),
          Map.entry("WINDOWS1252", "windows-1252"));

  public boolean binary() {
    return format == Format.BINARY || parquet();
  }

  public boolean parquet() {
    return format == Format.PARQUET;
  }

  boolean csv() {
    return format == Format.CSV;
  }

  public static CopyOptions of(
      List<Statement.Option> written, boolean loading, List<String> columns) {
    Map<String, Statement.Option> given = new HashMap<>();
    for (Statement.Option option : written) {
      if (!KNOWN.contains(option.name())) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR, "option \"" + option.name() + "\" not recognized");
      }
      if (given.put(option.name(), option) != null) {
        throw Options.redundant();
      }
      if (option.name().equals("freeze")) {
        boolean _ = Options.flag(option);
      }
    }
    Format format = format(text(given, "format", "text"));
    Header header = header(given.get("header"), loading);
    requireFitting(given.keySet(), format, header, loading);
    boolean csv = format == Format.CSV;
    String quote = text(given, "quote", "\"");
    CopyOptions options =
        new CopyOptions(
            format,
            oneByte("delimiter", text(given, "delimiter", csv ? "," : "\t")),
            text(given, "null", csv ? "" : "\\N"),
            header,
            oneByte("quote", quote),
            oneByte("escape", text(given, "escape", quote)),
            positions(given.get("force_quote"), columns, loading),
            positions(given.get("force_not_null"), columns, loading),
            positions(given.get("force_null"), columns, loading),
            charset(text(given, "encoding", "UTF8")));
    options.requireUnambiguous();
    return options;
  }

  private static void requireFitting(
      Set<String> given, Format format, Header header, boolean loading) {
    if (format == Format.PARQUET && !loading) {
      throw SqlException.unsupported("COPY TO in the Parquet format")
          .with('H', "Read the table through the Iceberg catalog.");
    }
    if (format == Format.PARQUET && !Set.of("format", "freeze").containsAll(given)) {
      throw refused("COPY in the Parquet format takes no options for text");
    }
    for (String name : List.of("delimiter", "null")) {
      if (format == Format.BINARY && given.contains(name)) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR,
            "cannot specify " + name.toUpperCase(Locale.ROOT) + " in BINARY mode");
      }
    }
    if (format == Format.BINARY && header != Header.NONE) {
      throw refused("cannot specify HEADER in BINARY mode");
    }
    for (String name : List.of("quote", "escape", "force_quote", "force_not_null", "force_null")) {
      String shown = "COPY " + name.replace('_', ' ');
      if (given.contains(name) && format != Format.CSV) {
        throw refused(shown + " available only in CSV mode");
      }
      if (given.contains(name)
          && name.startsWith("force")
          && name.equals("force_quote") == loading) {
        throw refused(shown + " only available using COPY " + (loading ? "TO" : "FROM"));
      }
    }
  }

  private void requireUnambiguous() {
    if (delimiter == '\r' || delimiter == '\n') {
      throw invalid("COPY delimiter cannot be newline or carriage return");
    }
    if (nullText.contains("\r") || nullText.contains("\n")) {
      throw invalid("COPY null representation cannot use newline or carriage return");
    }
    if (!csv()
        && (delimiter == '\\'
            || delimiter == '.'
            || Character.isLowerCase(delimiter)
            || Character.isDigit(delimiter))) {
      throw invalid("COPY delimiter cannot be \"" + (char) delimiter + "\"");
    }
    if (csv() && delimiter == quote) {
      throw invalid("COPY delimiter and quote must be different");
    }
    if (nullText.indexOf(delimiter) >= 0) {
      throw refused("COPY delimiter must not appear in the NULL specification");
    }
    if (csv() && nullText.indexOf(quote) >= 0) {
      throw refused("CSV quote character must not appear in the NULL specification");
    }
  }

  private static String text(Map<String, Statement.Option> given, String name, String otherwise) {
    Statement.Option option = given.get(name);
    return option == null ? otherwise : Options.text(option);
  }

  private static Format format(String name) {
    return switch (name) {
      case "text" -> Format.TEXT;
      case "csv" -> Format.CSV;
      case "binary" -> Format.BINARY;
      case "parquet" -> Format.PARQUET;
      default -> throw invalid("COPY format \"" + name + "\" not recognized");
    };
  }

  private static Header header(Statement.@Nullable Option option, boolean loading) {
    if (option == null) {
      return Header.NONE;
    }
    if (!option.values().isEmpty() && Options.text(option).equalsIgnoreCase("match")) {
      if (!loading) {
        throw refused("cannot use \"match\" with HEADER in COPY TO");
      }
      return Header.MATCH;
    }
    return Options.flag(option) ? Header.PRESENT : Header.NONE;
  }

  private static byte oneByte(String option, String value) {
    if (value.length() != 1 || value.charAt(0) > Byte.MAX_VALUE) {
      throw refused("COPY " + option + " must be a single one-byte character");
    }
    return (byte) value.charAt(0);
  }

  private static BitSet positions(
      Statement.@Nullable Option option, List<String> columns, boolean loading) {
    BitSet positions = new BitSet();
    if (option == null) {
      return positions;
    }
    positions.set(0, columns.size(), option.values().isEmpty());
    for (String name : option.values()) {
      int position = columns.indexOf(name);
      if (position < 0) {
        throw new SqlException(
            loading ? SqlState.INVALID_COLUMN_REFERENCE : SqlState.UNDEFINED_COLUMN,
            "column \"" + name + "\" is not among those copied");
      }
      if (positions.get(position)) {
        throw new SqlException(
            SqlState.DUPLICATE_COLUMN, "column \"" + name + "\" specified more than once");
      }
      positions.set(position);
    }
    return positions;
  }

  private static Charset charset(String encoding) {
    String name = CHARSETS.get(encoding.toUpperCase(Locale.ROOT).replaceAll("[^A-Z0-9]", ""));
    if (name == null) {
      throw SqlException.unsupported("COPY in the encoding \"" + encoding + "\"");
    }
    return Charset.forName(name);
  }

  private static SqlException refused(String message) {
    return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, message);
  }

  private static SqlException invalid(String message) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
