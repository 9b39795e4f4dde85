package turntable.spark;

import java.io.Serializable;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.codegen.CodegenContext;
import org.apache.spark.sql.catalyst.expressions.codegen.CodegenFallback;
import org.apache.spark.sql.catalyst.expressions.codegen.ExprCode;
import org.apache.spark.sql.types.DataType;
import org.jspecify.annotations.Nullable;
import scala.collection.immutable.IndexedSeq;
import scala.collection.immutable.Seq;
import turntable.sql.bind.DomainCast;
import turntable.sql.function.PutOffError;
import turntable.sql.plan.Expr;

/** A scalar call of the pack. Unlike a UDF it can be folded, so LIMIT and VALUES accept it. */
public final class PackScalar extends Expression implements CodegenFallback, Serializable {
  private final Routine<List<Expr.Constant>> routine;
  private final Seq<Expression> children;
  private transient @Nullable Function<List<Expr.Constant>, @Nullable Object> body;

  /** Public because Spark copies a node by calling its constructor with its product's elements. */
  public PackScalar(Routine<List<Expr.Constant>> routine, Seq<Expression> children) {
    this.routine = routine;
    this.children = children;
  }

  @Override
  public @Nullable Object eval(InternalRow row) {
    if (body == null) {
      body = routine.start().body();
    }
    return body.apply(
        IntStream.range(0, children.size())
            .mapToObj(i ->
                SparkValues.constant(children.apply(i).eval(row), children.apply(i).dataType()))
            .toList());
  }

  @Override
  public ExprCode doGenCode(CodegenContext context, ExprCode code) {
    return CodegenFallback.super.doGenCode(context, code);
  }

  @Override
  public boolean deterministic() {
    return routine.deterministic() && super.deterministic();
  }

  @Override
  public boolean foldable() {
    // As in PostgreSQL, a constant that breaks its domain fails only if a row needs it.
    return routine.deterministic()
        && !routine.description().contains(DomainCast.NAME + "(")
        && children.forall(Expression::foldable)
        && !holdsPutOffError();
  }

  private boolean holdsPutOffError() {
    if (!routine.description().contains(PutOffError.FUNCTION + "(")) {
      return false;
    }
    Object text = children.last().eval(null);
    return text != null && PutOffError.parse(text.toString()) != null;
  }

  @Override
  public boolean nullable() {
    return true;
  }

  @Override
  public DataType dataType() {
    return routine.type();
  }

  @Override
  public Seq<Expression> children() {
    return children;
  }

  @Override
  public Expression withNewChildrenInternal(IndexedSeq<Expression> others) {
    return new PackScalar(routine, others);
  }

  @Override
  public Object productElement(int index) {
    return index == 0 ? routine : children;
  }

  @Override
  public int productArity() {
    return 2;
  }

  @Override
  public boolean canEqual(Object other) {
    return other instanceof PackScalar;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PackScalar call
        && routine.equals(call.routine)
        && children.equals(call.children);
  }

  @Override
  public int hashCode() {
    return Objects.hash(routine, children);
  }
}
