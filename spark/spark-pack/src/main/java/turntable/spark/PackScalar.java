package turntable.spark;

import com.google.errorprone.annotations.FormatMethod;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.codegen.Block;
import org.apache.spark.sql.catalyst.expressions.codegen.CodeBlock;
import org.apache.spark.sql.catalyst.expressions.codegen.CodeGenerator;
import org.apache.spark.sql.catalyst.expressions.codegen.CodegenContext;
import org.apache.spark.sql.catalyst.expressions.codegen.ExprCode;
import org.apache.spark.sql.types.DataType;
import org.jspecify.annotations.Nullable;
import scala.collection.immutable.IndexedSeq;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;
import turntable.sql.bind.DomainCast;
import turntable.sql.function.PutOffError;
import turntable.sql.plan.Expr;

/** A scalar call of the pack. Unlike a UDF it can be folded, so LIMIT and VALUES accept it. */
public final class PackScalar extends Expression implements Serializable {
  private final Routine<List<Expr.Constant>> routine;
  private final Seq<Expression> children;
  private transient @Nullable Resolved resolved;

  private record Resolved(
      Function<List<Expr.Constant>, @Nullable Object> body, List<DataType> types) {}

  /** Public because Spark copies a node by calling its constructor with its product's elements. */
  public PackScalar(Routine<List<Expr.Constant>> routine, Seq<Expression> children) {
    this.routine = routine;
    this.children = children;
  }

  @Override
  public @Nullable Object eval(InternalRow row) {
    @Nullable Object[] operands = new Object[children.size()];
    Arrays.setAll(operands, i -> children.apply(i).eval(row));
    return compute(operands);
  }

  /** Public because generated code calls it. */
  public @Nullable Object compute(@Nullable Object[] operands) {
    Resolved known = resolved;
    if (known == null) {
      known =
          new Resolved(
              routine.start().body(),
              CollectionConverters.asJava(children).stream().map(Expression::dataType).toList());
      resolved = known;
    }
    List<Expr.Constant> values = new ArrayList<>(operands.length);
    for (int i = 0; i < operands.length; i++) {
      values.add(SparkValues.constant(operands[i], known.types().get(i)));
    }
    return known.body().apply(values);
  }

  /** An expression with no code of its own would keep Spark from compiling its whole stage. */
  @Override
  public ExprCode doGenCode(CodegenContext context, ExprCode result) {
    String operands = context.freshName("operands");
    Block code = text("Object[] %s = new Object[%d];", operands, children.size());
    for (int i = 0; i < children.size(); i++) {
      ExprCode operand = children.apply(i).genCode(context);
      code =
          code.$plus(operand.code())
              .$plus(
                  text(
                      "%s[%d] = %s ? null : (Object) (%s) (%s);",
                      operands,
                      i,
                      operand.isNull(),
                      CodeGenerator.boxedType(children.apply(i).dataType()),
                      operand.value()));
    }
    String boxed = context.freshName("boxed");
    String self = context.addReferenceObj("pack", this, PackScalar.class.getName());
    code =
        code.$plus(text("Object %s = %s.compute(%s);", boxed, self, operands))
            .$plus(text("boolean %s = %s == null;", result.isNull(), boxed))
            .$plus(
                text(
                    "%s %s = %s;",
                    CodeGenerator.javaType(dataType()),
                    result.value(),
                    CodeGenerator.defaultValue(dataType(), false)))
            .$plus(
                text(
                    "if (!%s) %s = (%s) %s;",
                    result.isNull(), result.value(), CodeGenerator.boxedType(dataType()), boxed));
    return result.copy(code, result.isNull(), result.value());
  }

  @FormatMethod
  private static Block text(String format, Object... parts) {
    return new CodeBlock(
        SparkValues.seq(List.of(format.formatted(parts))), SparkValues.seq(List.of()));
  }

  /** Whether it is {@code pg_call} with this signature. */
  boolean calls(String signature) {
    return routine.description().equals("pg_call" + List.of(signature));
  }

  public boolean isVolatile() {
    return !routine.deterministic();
  }

  /** The same object in each copy that Spark makes of this call. */
  public Object identity() {
    return routine;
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
