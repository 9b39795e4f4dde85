package turntable.kernel.vector;

/** Some rows, by column. Each vector has {@code size} rows. */
public record Batch(Vector[] columns, int size) {}
