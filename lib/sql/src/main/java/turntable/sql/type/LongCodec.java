package turntable.sql.type;

/** A type whose values are Longs in their natural order. */
interface LongCodec extends TypeCodec {
  @Override
  default int compare(Object left, Object right) {
    return Long.compare((Long) left, (Long) right);
  }

  @Override
  default long hash(Object value) {
    return Wire.mix((Long) value);
  }
}
