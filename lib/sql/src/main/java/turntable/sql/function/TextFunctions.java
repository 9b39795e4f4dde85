package turntable.sql.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Effort;
import turntable.sql.type.Integers;
import turntable.sql.type.SqlArrays;
import turntable.sql.type.SqlType;
import turntable.sql.type.Texts;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Unicode;

/** String functions. Positions count code points from 1. */
final class TextFunctions {
  /** Under a second. One run of 32,768 marks takes so many, and real text has runs of a few. */
  private static final long MAX_SWAPS_OF_MARKS = 1 << 29;

  private TextFunctions() {}

  static void register(Registry r) {
    registerJoining(r);
    for (String type : List.of("text", "bpchar")) {
      r.add(
          "length or char_length or character_length(" + type + "): int4",
          a ->
              (long)
                  Texts.length(type.equals("text") ? a.text(0) : Texts.withoutPadding(a.text(0))));
      r.add("octet_length(" + type + "): int4", a -> (long) a.text(0).getBytes(UTF_8).length);
    }
    r.add("bit_length(text): int4", a -> 8L * a.text(0).getBytes(UTF_8).length);
    r.add("lower(text): text", a -> Texts.lower(a.text(0)));
    r.add("upper(text): text", a -> Texts.upper(a.text(0)));
    r.add("initcap(text): text", a -> initcap(a.text(0)));
    r.add(
        "substring or substr(text, int4; int4): text",
        a -> slice(a.text(0), a.int8(1), substringEnd(a)));
    r.add(
        "left(text, int4): text",
        a -> slice(a.text(0), 1, 1 + fromEitherEnd(a.text(0), a.int8(1))));
    r.add(
        "right(text, int4): text",
        a -> slice(a.text(0), rightStart(a.text(0), a.int4(1)), Long.MAX_VALUE));
    r.add("overlay(text, text, int4; int4): text", TextFunctions::overlay);
    r.add("position or strpos(text, text): int4", a -> position(a.text(0), a.text(1)));
    r.add("starts_with or ^@(text, text): bool", a -> a.text(0).startsWith(a.text(1)));
    r.add(
        "btrim(text; text): text",
        a -> trimEnd(trimStart(a.text(0), a.textOr(1, " ")), a.textOr(1, " ")));
    r.add("ltrim(text; text): text", a -> trimStart(a.text(0), a.textOr(1, " ")));
    r.add("rtrim(text; text): text", a -> trimEnd(a.text(0), a.textOr(1, " ")));
    r.add("lpad(text, int4; text): text", a -> padding(a) + slice(a.text(0), 1, a.int8(1) + 1));
    r.add("rpad(text, int4; text): text", a -> slice(a.text(0), 1, a.int8(1) + 1) + padding(a));
    r.add("repeat(text, int4): text", a -> repeat(a.text(0), Math.max(0, a.int4(1))));
    r.add("reverse(text): text", a -> new StringBuilder(a.text(0)).reverse().toString());
    r.add(
        "replace(text, text, text): text",
        a -> a.text(1).isEmpty() ? a.text(0) : join(a.text(2), split(a.text(0), a.text(1))));
    r.add("translate(text, text, text): text", a -> translate(a.text(0), a.text(1), a.text(2)));
    r.add(
        "split_part(text, text, int4): text",
        a -> splitPart(split(a.text(0), a.text(1)), a.int4(2)));
    r.add("ascii(text): int4", a -> a.text(0).isEmpty() ? 0L : a.text(0).codePointAt(0));
    r.add("chr(int4): text", a -> character(a.int4(0)));
    r.add("normalize(text; text): text", a -> normalize(a.text(0), normalForm(a.textOr(1, "NFC"))));
    r.nullAware("string_to_array(text, text; text): text[]", TextFunctions::toArray);
    r.put(
        "string_to_table(text, text; text): text",
        new Registry.Table(
            List.of("string_to_table"),
            List.of(),
            false,
            a -> Objects.<List<?>>requireNonNullElse(toArray(a), List.of()).iterator()));
  }

  private static void registerJoining(Registry r) {
    r.add("||(text, text): text", a -> concat(a.text(0), a.text(1)));
    Registry.Scalar mixed =
        new Registry.Scalar(
            ScalarFunction.Volatility.IMMUTABLE,
            true,
            true,
            ScalarFunction.Intrinsic.NONE,
            a -> concat(castToText(a, 0), castToText(a, 1)));
    r.put("||(text, anynonarray): text", mixed);
    r.put("||(anynonarray, text): text", mixed);
    r.showing("concat(any...): text", a -> join("", shownFrom(a, 0)));
    r.showing(
        "concat_ws(text, any...): text",
        a -> a.isNull(0) ? null : join(a.text(0), shownFrom(a, 1)));
  }

  static String castToText(Arguments a, int index) {
    return Conversions.asText(a.get(index), a.type(index), SqlType.TEXT, a.environment());
  }

  private static List<String> shownFrom(Arguments a, int first) {
    return IntStream.range(first, a.count()).filter(i -> !a.isNull(i)).mapToObj(a::shown).toList();
  }

  private static String concat(String left, String right) {
    Texts.checkLength((long) left.length() + right.length());
    return left + right;
  }

  static String join(String separator, List<String> parts) {
    Texts.checkLength(
        parts.stream().mapToLong(part -> (long) part.length() + separator.length()).sum());
    return String.join(separator, parts);
  }

  /** The characters from position {@code start} up to, and without, {@code end}. */
  static String slice(String text, long start, long end) {
    int from = Texts.offset(text, start - 1);
    return text.substring(from, Math.max(from, Texts.offset(text, end - 1)));
  }

  /** For substring(x, start, count) on text or bytea. */
  static long substringEnd(Arguments a) {
    if (a.int8Or(2, 0) < 0) {
      throw negativeLength();
    }
    return a.count() > 2 ? a.int8(1) + a.int8(2) : Long.MAX_VALUE;
  }

  private static SqlException negativeLength() {
    return new SqlException(SqlState.SUBSTRING_ERROR, "negative substring length not allowed");
  }

  /** A negative count means all but that many. */
  private static long fromEitherEnd(String text, long count) {
    return count < 0 ? Texts.length(text) + count : count;
  }

  private static long rightStart(String text, long count) {
    return 1L + (count < 0 ? -count : Texts.length(text) - count);
  }

  private static String overlay(Arguments a) {
    long start = a.int8(2);
    if (start <= 0) {
      throw negativeLength();
    }
    long end = Integers.check(start + a.int8Or(3, Texts.length(a.text(1))), TypeKind.INT4);
    return slice(a.text(0), 1, start) + a.text(1) + slice(a.text(0), end, Long.MAX_VALUE);
  }

  private static long position(String text, String sought) {
    int index = Texts.indexOf(text, sought, 0);
    return index < 0 ? 0 : text.codePointCount(0, index) + 1L;
  }

  private static String trimStart(String text, String characters) {
    Effort effort = new Effort();
    int start = 0;
    while (start < text.length() && characters.indexOf(text.codePointAt(start)) >= 0) {
      effort.add(characters.length());
      start = text.offsetByCodePoints(start, 1);
    }
    return text.substring(start);
  }

  private static String trimEnd(String text, String characters) {
    Effort effort = new Effort();
    int end = text.length();
    while (end > 0 && characters.indexOf(text.codePointBefore(end)) >= 0) {
      effort.add(characters.length());
      end = text.offsetByCodePoints(end, -1);
    }
    return text.substring(0, end);
  }

  private static String padding(Arguments a) {
    String fill = a.textOr(2, " ");
    if (!fill.isEmpty()) {
      // It reserves the longest form of each character.
      Texts.requireRoomInPostgres(4 * a.int8(1));
    }
    long missing = a.int8(1) - Texts.length(a.text(0));
    return missing <= 0 || fill.isEmpty()
        ? ""
        : slice(repeat(fill, (int) Math.ceilDiv(missing, Texts.length(fill))), 1, missing + 1);
  }

  static String repeat(String text, int count) {
    Texts.checkLength((long) text.length() * count);
    return text.repeat(count);
  }

  private static String initcap(String text) {
    char[] chars = Texts.lower(text).toCharArray();
    for (int i = 0; i < chars.length; i++) {
      if (Texts.isLetter(chars[i])
          && (i == 0 || !(Texts.isLetter(chars[i - 1]) || Texts.isDigit(chars[i - 1])))) {
        chars[i] = Character.toUpperCase(chars[i]);
      }
    }
    return new String(chars);
  }

  private static String translate(String text, String from, String to) {
    int[] replacements = to.codePoints().toArray();
    StringBuilder out = new StringBuilder();
    Effort effort = new Effort();
    text.codePoints()
        .forEach(c -> {
          effort.add(from.length());
          int index = from.indexOf(c);
          int position = index < 0 ? -1 : from.codePointCount(0, index);
          if (position < replacements.length) {
            out.appendCodePoint(position < 0 ? c : replacements[position]);
          }
        });
    return out.toString();
  }

  private static List<String> split(String text, String separator) {
    List<String> parts = new ArrayList<>();
    int start = 0;
    for (int end = separator.isEmpty() ? -1 : Texts.indexOf(text, separator, 0);
        end >= 0;
        end = Texts.indexOf(text, separator, start)) {
      parts.add(text.substring(start, end));
      SqlArrays.expectElements(parts.size());
      start = end + separator.length();
    }
    parts.add(text.substring(start));
    return parts;
  }

  private static String splitPart(List<String> parts, int position) {
    if (position == 0) {
      throw Errors.invalid("field position must not be zero");
    }
    int index = position > 0 ? position - 1 : parts.size() + position;
    return index >= 0 && index < parts.size() ? parts.get(index) : "";
  }

  private static @Nullable List<?> toArray(Arguments a) {
    if (a.isNull(0)) {
      return null;
    }
    if (a.isNull(1)) {
      SqlArrays.expectElements(a.text(0).length());
    }
    List<String> parts =
        a.isNull(1) || a.text(0).isEmpty()
            ? a.text(0).codePoints().mapToObj(Character::toString).toList()
            : split(a.text(0), a.text(1));
    return SqlArrays.map(
        parts, part -> a.count() > 2 && Objects.equals(part, a.nullable(2)) ? null : part);
  }

  private static String character(int code) {
    if (code < 0) {
      throw Errors.invalid("character number must be positive");
    }
    if (code == 0) {
      throw new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, "null character not permitted")
          .from(SqlException.Origin.POSTGRES);
    }
    if (!Character.isValidCodePoint(code) || Character.getType(code) == Character.SURROGATE) {
      throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "requested character not valid for encoding: " + code)
          .from(SqlException.Origin.POSTGRES);
    }
    return Character.toString(code);
  }

  /** Sorting a run of marks takes time in the square of its length, and has no pause. */
  private static String normalize(String text, java.text.Normalizer.Form form) {
    long swaps = 0;
    int run = 0;
    for (int at = 0; at < text.length(); at = text.offsetByCodePoints(at, 1)) {
      int type = Character.getType(text.codePointAt(at));
      boolean mark = type == Character.NON_SPACING_MARK || type == Character.COMBINING_SPACING_MARK;
      run = mark ? run + 1 : 0;
      swaps += run;
    }
    if (swaps > MAX_SWAPS_OF_MARKS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "the text has too many combining marks in a row");
    }
    return Unicode.normalize(text, form);
  }

  private static java.text.Normalizer.Form normalForm(String name) {
    try {
      return java.text.Normalizer.Form.valueOf(Texts.upper(name));
    } catch (IllegalArgumentException e) {
      throw Errors.invalid("invalid normalization form: " + name);
    }
  }
}
