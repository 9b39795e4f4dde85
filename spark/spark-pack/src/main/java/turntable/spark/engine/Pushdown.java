package turntable.spark.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.AttributeReference;
import org.apache.spark.sql.catalyst.expressions.Cast;
import org.apache.spark.sql.catalyst.expressions.EqualTo;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.GreaterThan;
import org.apache.spark.sql.catalyst.expressions.GreaterThanOrEqual;
import org.apache.spark.sql.catalyst.expressions.In;
import org.apache.spark.sql.catalyst.expressions.InSet;
import org.apache.spark.sql.catalyst.expressions.LessThan;
import org.apache.spark.sql.catalyst.expressions.LessThanOrEqual;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.connector.expressions.filter.Predicate;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.connector.read.SupportsPushDownRequiredColumns;
import org.apache.spark.sql.internal.connector.SupportsPushDownCatalystFilters;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;
import turntable.kernel.Restriction;
import turntable.spark.SparkValues;
import turntable.sql.type.Types;

/**
 * Learns which columns and keys a query needs of a slot. Spark still applies every condition
 * itself, so a restriction only saves reading.
 */
final class Pushdown implements SupportsPushDownCatalystFilters, SupportsPushDownRequiredColumns {
  private static final List<DataType> INTEGERS =
      List.of(DataTypes.ShortType, DataTypes.IntegerType, DataTypes.LongType);

  private final SparkRun run;
  private final int slot;
  private final StructType whole;
  private final List<Restriction> restrictions = new ArrayList<>();
  private StructType wanted;

  Pushdown(SparkRun run, int slot, StructType whole) {
    this.run = run;
    this.slot = slot;
    this.whole = whole;
    this.wanted = whole;
  }

  @Override
  public void pruneColumns(StructType required) {
    wanted = required;
  }

  @Override
  public Seq<Expression> pushFilters(Seq<Expression> conditions) {
    CollectionConverters.asJava(conditions).forEach(this::restrict);
    return conditions;
  }

  @Override
  public Predicate[] pushedFilters() {
    return new Predicate[0];
  }

  @Override
  public Scan build() {
    return new SlotScan(
        run,
        slot,
        wanted,
        Stream.of(wanted.fieldNames()).mapToInt(whole::fieldIndex).toArray(),
        List.copyOf(restrictions));
  }

  private void restrict(Expression condition) {
    switch (condition) {
      case EqualTo equal -> {
        oneOf(equal.left(), List.of(equal.right()));
        oneOf(equal.right(), List.of(equal.left()));
      }
      case In in -> oneOf(in.value(), CollectionConverters.asJava(in.list()));
      case InSet in ->
          oneOf(
              in.child(),
              CollectionConverters.asJava(in.hset()).stream()
                  .<Expression>map(value -> new Literal(value, in.child().dataType()))
                  .toList());
      case LessThan less -> below(less.left(), less.right(), false);
      case LessThanOrEqual less -> below(less.left(), less.right(), true);
      case GreaterThan greater -> below(greater.right(), greater.left(), false);
      case GreaterThanOrEqual greater -> below(greater.right(), greater.left(), true);
      default -> {}
    }
  }

  private void oneOf(Expression column, List<Expression> candidates) {
    int field = field(column);
    if (field >= 0 && candidates.stream().allMatch(Literal.class::isInstance)) {
      Set<Object> values = new TreeSet<>(Types.codec(run.source(slot).types().get(field))::compare);
      candidates.stream().map(Pushdown::value).filter(Objects::nonNull).forEach(values::add);
      restrictions.add(new Restriction.OneOf(field, List.copyOf(values)));
    }
  }

  private void below(Expression low, Expression high, boolean orEqual) {
    if (field(low) >= 0 && value(high) != null) {
      restrictions.add(new Restriction.Range(field(low), null, false, value(high), orEqual));
    }
    if (field(high) >= 0 && value(low) != null) {
      restrictions.add(new Restriction.Range(field(high), value(low), orEqual, null, false));
    }
  }

  /** The field whose very values the expression has, or -1. */
  private int field(Expression expression) {
    return switch (expression) {
      case AttributeReference column -> whole.fieldIndex(column.name());
      case Cast cast when widens(cast.child().dataType(), cast.dataType()) -> field(cast.child());
      default -> -1;
    };
  }

  private static boolean widens(DataType from, DataType to) {
    if (from instanceof DecimalType && to instanceof DecimalType wide) {
      return wide.isWiderThan(from);
    }
    return INTEGERS.contains(from) && INTEGERS.indexOf(from) < INTEGERS.indexOf(to);
  }

  private static @Nullable Object value(Expression expression) {
    return expression instanceof Literal literal
        ? SparkValues.fromSpark(literal.value(), literal.dataType())
        : null;
  }
}
