package turntable.table.read;

import java.util.Arrays;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Batches;
import turntable.kernel.vector.Vector;
import turntable.table.Row;
import turntable.table.format.KeyOrder;
import turntable.table.format.Schema;
import turntable.table.layer.Chunk;

/** The fields that a read needs, each once, with the key first because layers are merged by it. */
public final class Projection {
  private final Schema schema;
  private final Schema.Field[] columns;
  private final int[] outputs;

  public Projection(Schema schema, int[] fields) {
    this.schema = schema;
    int[] key = schema.keyFields();
    Schema.Field[] distinct = new Schema.Field[key.length + fields.length];
    int[] placeAfter = new int[schema.fieldCount()];
    int count = 0;
    for (int field : key) {
      distinct[count++] = schema.field(field);
      placeAfter[field] = count;
    }
    outputs = new int[fields.length];
    for (int i = 0; i < fields.length; i++) {
      int field = fields[i];
      if (placeAfter[field] == 0) {
        distinct[count++] = schema.field(field);
        placeAfter[field] = count;
      }
      outputs[i] = placeAfter[field] - 1;
    }
    columns = Arrays.copyOf(distinct, count);
  }

  public static Projection all(Schema schema) {
    return new Projection(schema, schema.allFields());
  }

  public Schema schema() {
    return schema;
  }

  public KeyOrder order() {
    return schema.order();
  }

  public Schema.Field[] columns() {
    return columns;
  }

  /** Whether a column was asked for, and is not there only as part of the key. */
  boolean isOutput(int column) {
    for (int output : outputs) {
      if (output == column) {
        return true;
      }
    }
    return false;
  }

  /** The fields that were asked for, in their order. */
  public Batch output(Chunk chunk) {
    return Batches.select(chunk.rows(), outputs);
  }

  /** The reverse of output. */
  public Batch input(Batch fields) {
    Vector[] placed = new Vector[columns.length];
    for (int i = 0; i < outputs.length; i++) {
      placed[outputs[i]] = fields.columns()[i];
    }
    return new Batch(placed, fields.size());
  }

  public Row row(Chunk chunk, int row) {
    return Schema.row(Batches.row(output(chunk), row), chunk.isDelete(row));
  }
}
