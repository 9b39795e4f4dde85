package turntable.spark.engine;

import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.MonotonicallyIncreasingID;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.expressions.SortOrder;
import scala.Option;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;
import turntable.spark.SparkPack;
import turntable.spark.SparkValues;

/** A new column that numbers rows in the order in which they come. */
record Position(NamedExpression column) {
  /** The rewriter names no column so. */
  private static final String NAME = "row position";

  Position() {
    this(
        new Alias(
            new MonotonicallyIncreasingID(),
            NAME,
            NamedExpression.newExprId(),
            SparkValues.seq(List.of()),
            Option.empty(),
            SparkValues.seq(List.of())));
  }

  static boolean isAmong(Seq<SortOrder> keys) {
    return keys.exists(key -> key.child() instanceof Attribute named && named.name().equals(NAME));
  }

  static Seq<NamedExpression> without(Seq<Attribute> columns) {
    return SparkValues.seq(List.<NamedExpression>copyOf(CollectionConverters.asJava(columns)));
  }

  Seq<NamedExpression> beside(Seq<Attribute> columns) {
    return append(without(columns), column);
  }

  SortOrder key() {
    return SparkPack.sortOrder(column.toAttribute(), false, true);
  }

  Seq<SortOrder> after(Seq<SortOrder> keys) {
    return append(keys, key());
  }

  private static <T> Seq<T> append(Seq<T> items, T last) {
    return SparkValues.seq(
        Stream.concat(CollectionConverters.asJava(items).stream(), Stream.of(last)).toList());
  }
}
