package turntable.rewrite;

import java.util.List;
import turntable.sql.pack.SparkType;

/** A whole query, whose columns are called c0, c1 and so on. */
record Query(String text, List<SparkType> types) {}
