package turntable.sql.function;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.regex.Options;
import turntable.sql.function.regex.Regex;
import turntable.sql.function.regex.Regex.Match;
import turntable.sql.memory.Effort;
import turntable.sql.type.SqlArrays;
import turntable.sql.type.Texts;

/** The regular expression operators and functions, and SIMILAR TO. */
final class RegexFunctions {
  /** Automaton states kept for reuse: about 30 MB. */
  private static final int CACHED_STATES = 300_000;

  private record Source(String pattern, Options options) {}

  private final Cache<Source, Regex> compiled =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(CACHED_STATES)
          .<Source, Regex>weigher((_, regex) -> regex.size())
          .build();

  void register(Registry r) {
    for (String types : List.of("(text, text): bool", "(bpchar, text): bool")) {
      r.add("~" + types, a -> occurs(a, Options.DEFAULT));
      r.add("!~" + types, a -> !occurs(a, Options.DEFAULT));
      r.add("~*" + types, a -> occurs(a, Options.IGNORE_CASE));
      r.add("!~*" + types, a -> !occurs(a, Options.IGNORE_CASE));
    }
    r.add("regexp_like(text, text; text): bool", a -> occurs(a, single(a, 2)));
    r.add(
        "regexp_match(text, text; text): text[]",
        a -> matches(a, single(a, 2), 1).findFirst().map(RegexFunctions::groups).orElse(null));
    r.table(
        "regexp_matches(text, text; text): text[]",
        a ->
            matches(a, options(a, 2), 1)
                .limit(options(a, 2).global() ? Long.MAX_VALUE : 1)
                .map(RegexFunctions::groups)
                .iterator());
    r.add(
        "regexp_count(text, text; int4, text): int4",
        a -> matches(a, single(a, 3), positive(a, 2, "start")).count());
    r.add("regexp_instr(text, text; int4, int4, int4, text, int4): int4", this::position);
    r.add(
        "regexp_substr(text, text; int4, int4, text, int4): text",
        a -> nth(a, 4).map(match -> match.group(subexpression(a, 5, match))).orElse(null));
    r.add(
        "regexp_replace(text, text, text; text): text",
        a -> replace(a, options(a, 3), 1, options(a, 3).global() ? 0 : 1));
    r.add(
        "regexp_replace(text, text, text, int4; int4, text): text",
        a -> replace(a, options(a, 5), positive(a, 3, "start"), atLeast(0, a.int8Or(4, 1), "n")));
    r.add("regexp_split_to_array(text, text; text): text[]", this::split);
    r.table("regexp_split_to_table(text, text; text): text", a -> split(a).iterator());
    r.add("substring(text, text): text", a -> extract(a, a.text(1)));
    r.add("substring(text, text, text): text", a -> extract(a, fromSimilar(a.text(1), a.text(2))));
    r.add("similar_to_escape(text; text): text", a -> fromSimilar(a.text(0), a.textOr(1, "\\")));
  }

  private Regex regex(String pattern, Options options) {
    return compiled.get(new Source(pattern, options), _ -> new Regex(pattern, options));
  }

  private boolean occurs(Arguments a, Options options) {
    return regex(a.text(1), options).occursIn(a.text(0), a.environment());
  }

  private Stream<Match> matches(Arguments a, Options options, long start) {
    Regex regex = regex(a.text(1), options);
    return start - 1 > Texts.length(a.text(0))
        ? Stream.empty()
        : regex.matches(a.text(0), Texts.offset(a.text(0), start - 1), a.environment());
  }

  private static Options options(Arguments a, int index) {
    return Options.DEFAULT.with(a.textOr(index, ""));
  }

  private static Options single(Arguments a, int index) {
    Options options = options(a, index);
    if (options.global()) {
      throw Errors.invalid("this function does not support the \"global\" option");
    }
    return options;
  }

  private static long positive(Arguments a, int index, String name) {
    return atLeast(1, a.int8Or(index, 1), name);
  }

  private static long atLeast(long least, long value, String name) {
    if (value < least) {
      throw Errors.invalid("invalid value for parameter \"" + name + "\": " + value);
    }
    return value;
  }

  /** The groups, or the whole match if there are none. */
  private static List<?> groups(Match match) {
    List<@Nullable String> groups = new ArrayList<>();
    for (int group = Math.min(1, lastGroup(match)); group <= lastGroup(match); group++) {
      groups.add(match.group(group));
    }
    return SqlArrays.of(groups);
  }

  private static int lastGroup(Match match) {
    return match.bounds().length / 2 - 1;
  }

  private Optional<Match> nth(Arguments a, int flagsIndex) {
    return matches(a, single(a, flagsIndex), positive(a, 2, "start"))
        .skip(positive(a, 3, "n") - 1)
        .findFirst();
  }

  private static int subexpression(Arguments a, int index, Match match) {
    int group = (int) atLeast(0, a.int8Or(index, 0), "subexpr");
    return group == 1 && lastGroup(match) == 0 ? 0 : group;
  }

  private long position(Arguments a) {
    long wantsEnd = a.int8Or(4, 0);
    if (wantsEnd != 0 && wantsEnd != 1) {
      throw Errors.invalid("invalid value for parameter \"endoption\": " + wantsEnd);
    }
    return nth(a, 5)
        .map(match -> {
          int group = subexpression(a, 6, match);
          return match.group(group) == null
              ? 0L
              : a.text(0).codePointCount(0, wantsEnd == 1 ? match.end(group) : match.start(group))
                  + 1L;
        })
        .orElse(0L);
  }

  private @Nullable String extract(Arguments a, String pattern) {
    return regex(pattern, Options.DEFAULT)
        .matches(a.text(0), 0, a.environment())
        .findFirst()
        .map(match -> match.group(Math.min(1, lastGroup(match))))
        .orElse(null);
  }

  /** Replaces the match with this number, or every match for 0. */
  private String replace(Arguments a, Options options, long start, long number) {
    Stream<Match> all = matches(a, options, start);
    Iterator<Match> chosen = (number == 0 ? all : all.limit(number).skip(number - 1)).iterator();
    StringBuilder out = new StringBuilder();
    int copied = 0;
    Effort effort = new Effort();
    while (chosen.hasNext()) {
      Match match = chosen.next();
      effort.add(a.text(2).length());
      expand(a.text(2), match, out.append(a.text(0), copied, match.start(0)));
      copied = match.end(0);
    }
    return out.append(a.text(0), copied, a.text(0).length()).toString();
  }

  private static void expand(String replacement, Match match, StringBuilder out) {
    int at = 0;
    while (at < replacement.length()) {
      char c = replacement.charAt(at++);
      int code =
          c == '\\' && at < replacement.length()
              ? "&123456789\\".indexOf(replacement.charAt(at))
              : -1;
      at += code < 0 ? 0 : 1;
      if (code < 0 || code > 9) {
        out.append(c);
      } else {
        out.append(Objects.requireNonNullElse(match.group(code), ""));
      }
      Texts.checkLength(out.length());
    }
  }

  /** An empty match at either end, or right after another match, does not split. */
  private List<String> split(Arguments a) {
    String text = a.text(0);
    List<String> parts = new ArrayList<>();
    int start = 0;
    for (Iterator<Match> found = matches(a, single(a, 2), 1).iterator(); found.hasNext(); ) {
      Match match = found.next();
      if (match.start(0) < text.length() && match.end(0) > start) {
        parts.add(text.substring(start, match.start(0)));
        SqlArrays.expectElements(parts.size());
        start = match.end(0);
      }
    }
    parts.add(text.substring(start));
    return parts;
  }

  /**
   * Translates a SIMILAR TO pattern. Two escaped double quotes mark the part that substring
   * returns.
   */
  private static String fromSimilar(String pattern, String escapeText) {
    int escape = LikePatterns.escapeCharacter(escapeText);
    Texts.checkLength(3L * pattern.length());
    Iterator<String> markers = List.of("){1,1}?(", "){1,1}(?:").iterator();
    StringBuilder out = new StringBuilder("^(?:");
    boolean afterEscape = false;
    int brackets = 0;
    for (int c : pattern.codePoints().toArray()) {
      if (afterEscape && c == '"' && brackets == 0) {
        if (!markers.hasNext()) {
          throw new SqlException(
              SqlState.INVALID_USE_OF_ESCAPE_CHARACTER,
              "SQL regular expression may not contain more than two escape-double-quote separators");
        }
        out.append(markers.next());
      } else if (afterEscape) {
        out.append('\\').appendCodePoint(c);
      } else if (c != escape) {
        String plain = Character.toString(c);
        out.append(
            c == '\\'
                ? "\\\\"
                : brackets > 0
                    ? plain
                    : switch (c) {
                      case '%' -> ".*";
                      case '_' -> ".";
                      case '(' -> "(?:";
                      case '.', '^', '$' -> "\\" + plain;
                      default -> plain;
                    });
        brackets = Math.max(0, brackets + (c == '[' ? 1 : c == ']' ? -1 : 0));
      }
      afterEscape = !afterEscape && c == escape;
    }
    return out.append(")$").toString();
  }
}
