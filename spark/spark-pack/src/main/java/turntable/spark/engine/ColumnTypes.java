package turntable.spark.engine;

import java.io.Serializable;
import java.util.Arrays;
import java.util.List;
import turntable.engine.batch.DoorProtocol.Listed;
import turntable.net.codec.Codec;
import turntable.sql.plan.Source;
import turntable.sql.type.SqlType;

/** Our types, in a form that can travel with a task. */
public record ColumnTypes(byte[] encoded) implements Serializable {
  private static final Codec<Listed> CODEC = Codec.tagged(Listed.class);

  public static ColumnTypes of(Source source, int[] fields) {
    return new ColumnTypes(
        CODEC.toBytes(new Listed(Arrays.stream(fields).mapToObj(source.types()::get).toList())));
  }

  public List<SqlType> list() {
    return CODEC.fromBytes(encoded).types();
  }
}
