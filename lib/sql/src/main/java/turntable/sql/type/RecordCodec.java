package turntable.sql.type;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * Records, compared field by field with NULL last. Only those of a named type can be read as text.
 */
record RecordCodec(NamedType.@Nullable Row named, Map<Integer, SqlType> declared)
    implements TypeCodec {
  RecordCodec(NamedType.@Nullable Row named) {
    this(named, Map.of());
  }

  /** One that also reads, by their ids, the binary fields of these types. */
  static TypeCodec knowing(Map<Integer, SqlType> declared, SqlType type) {
    if (type.kind() != TypeKind.RECORD && !type.array()) {
      return Types.codec(type);
    }
    return type.array()
        ? new ArrayCodec(type, knowing(declared, type.element()), Types.oid(type.element()))
        : new RecordCodec(null, declared);
  }

  @Override
  public int compare(Object left, Object right) {
    RowValue a = (RowValue) left;
    RowValue b = (RowValue) right;
    for (int i = 0; i < Math.min(a.size(), b.size()); i++) {
      SqlType type = a.types().get(i).unmodified();
      if (!type.equals(b.types().get(i).unmodified())) {
        throw new SqlException(
            SqlState.DATATYPE_MISMATCH,
            "cannot compare dissimilar column types "
                + Types.displayName(type)
                + " and "
                + Types.displayName(b.types().get(i))
                + " at record column "
                + (i + 1));
      }
      int order = SqlArrays.compareElements(a.get(i), b.get(i), Types.codec(type));
      if (order != 0) {
        return order;
      }
    }
    if (a.size() != b.size()) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "cannot compare record types with different numbers of columns");
    }
    return 0;
  }

  @Override
  public long hash(Object value) {
    return hash(value, TypeCodec::hash);
  }

  @Override
  public long lastingHash(Object value) {
    return hash(value, TypeCodec::lastingHash);
  }

  private static long hash(Object value, ToLongBiFunction<TypeCodec, Object> ofField) {
    RowValue row = (RowValue) value;
    long hash = 0;
    for (int i = 0; i < row.size(); i++) {
      Object field = row.get(i);
      hash =
          Wire.mix(
              hash
                  + (field == null
                      ? 1
                      : ofField.applyAsLong(Types.codec(row.types().get(i)), field)));
    }
    return hash;
  }

  @Override
  public String toText(Object value, Environment environment) {
    RowValue row = (RowValue) value;
    StringJoiner out = new StringJoiner(",", "(", ")");
    for (int i = 0; i < row.size(); i++) {
      Object field = row.get(i);
      out.add(
          field == null ? "" : quote(Types.codec(row.types().get(i)).toText(field, environment)));
      // Quotes double at each level of nesting.
      Texts.checkLength(out.length());
    }
    return out.toString();
  }

  static String quote(String text) {
    boolean plain =
        !text.isEmpty()
            && text.chars().noneMatch(c -> Texts.isSpace(c) || "\"\\(),".indexOf(c) >= 0);
    return plain ? text : '"' + text.replace("\\", "\\\\").replace("\"", "\"\"") + '"';
  }

  @Override
  public Object fromText(String text, Environment environment) {
    if (named == null) {
      throw SqlException.unsupported("input of anonymous composite types");
    }
    RowShape shape = RowShape.of(named, environment);
    List<@Nullable String> fields = RecordLiteral.split(text, shape.size());
    @Nullable Object[] values = new Object[shape.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] =
          environment.service(RowShape.Finder.class).read(fields.get(i), shape.types().get(i));
    }
    return shape.row(values);
  }

  @Override
  public byte[] toBinary(Object value) {
    RowValue row = (RowValue) value;
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    Wire.writeInt(out, row.size());
    for (int i = 0; i < row.size(); i++) {
      SqlType type = row.types().get(i);
      RowValue.TypeIds ids = row.idsOf(i);
      Wire.writeInt(out, ids.type());
      Wire.writeElement(
          out,
          row.get(i),
          type.array()
              ? new ArrayCodec(type, Types.codec(type.element()), ids.element())
              : Types.codec(type));
      Texts.checkLength(out.size());
    }
    return out.toByteArray();
  }

  @Override
  public Object fromBinary(byte[] bytes) {
    return Wire.decode(bytes, this::read);
  }

  private Object read(ByteBuffer in) {
    int count = in.getInt();
    if (count < 0 || count > in.remaining()) {
      throw Wire.badBinary();
    }
    List<SqlType> types = new ArrayList<>();
    @Nullable Object[] values = new Object[count];
    for (int i = 0; i < count; i++) {
      int id = in.getInt();
      SqlType own = declared.get(id);
      SqlType type = own != null ? own : Types.ofOid(id);
      if (type == null) {
        throw Wire.badBinary();
      }
      types.add(type.plain());
      values[i] = Wire.readElement(in, own != null ? knowing(declared, own) : Types.codec(type));
    }
    return new RowValue(RowValue.defaultNames(count), types, values);
  }
}
