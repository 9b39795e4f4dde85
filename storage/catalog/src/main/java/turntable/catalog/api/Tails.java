package turntable.catalog.api;

/** The size of all tails together, and the largest of them in order, each with its size. */
public record Tails(long totalBytes, long[] tableIds, long[] bytes) {}
