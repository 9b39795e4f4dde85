package turntable.sql.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Collections;
import java.util.Comparator;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.parse.Identifiers;

/** Both wire forms of an enum are its label. */
record EnumCodec(NamedType.Enumeration type) implements LongCodec {
  @Override
  public String toText(Object value, Environment environment) {
    return label(environment.shown(type), value);
  }

  private static String label(NamedType.Enumeration type, Object rank) {
    int index =
        Collections.binarySearch(
            type.labels(),
            new NamedType.Label((Long) rank, "", 0, 0),
            Comparator.comparingLong(NamedType.Label::rank));
    if (index < 0) {
      throw new SqlException(
          SqlState.INVALID_BINARY_REPRESENTATION, "invalid internal value for enum " + type.name());
    }
    return type.labels().get(index).text();
  }

  @Override
  public Object fromText(String text, Environment environment) {
    return rank(text);
  }

  private long rank(String text) {
    NamedType.Label label = type.find(text);
    if (label == null) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "invalid input value for enum " + Identifiers.quote(type.name()) + ": \"" + text + '"');
    }
    return type.valueOf(label);
  }

  @Override
  public byte[] toBinary(Object value) {
    return label(type, value).getBytes(UTF_8);
  }

  @Override
  public Object fromBinary(byte[] bytes) {
    return rank(Texts.decode(bytes));
  }
}
