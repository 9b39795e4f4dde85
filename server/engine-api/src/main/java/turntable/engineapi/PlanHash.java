package turntable.engineapi;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.net.codec.Codec;
import turntable.sql.function.AggregateFunction;
import turntable.sql.function.ScalarFunction;
import turntable.sql.function.TableFunction;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Program;
import turntable.sql.plan.Rewritten;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/**
 * Names what a statement computes over its slots, whichever tables are in them, so that thousands
 * of similar tables share one compiled plan. It is wide enough that no client can make two plans
 * collide.
 */
public record PlanHash(long high, long low) {
  private static final Codec<Rewritten> REWRITTEN = Codec.of(Rewritten.class);
  private static final Codec<SqlType> TYPE = Codec.of(SqlType.class);

  /** Plans are walked by reflection, so that no field added later can be left out of the hash. */
  private static final ClassValue<List<MethodHandle>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<MethodHandle> computeValue(Class<?> type) {
          return Arrays.stream(type.getRecordComponents()).map(PlanHash::reader).toList();
        }
      };

  public static PlanHash of(BoundStatement statement) {
    ByteBuf out = Unpooled.buffer(4096);
    write(List.of(statement.program(), statement.sources(), statement.parameters()), out);
    // The binary form of an array names the type of its elements.
    statement.results().stream()
        .map(BoundStatement.ResultColumn::type)
        .filter(type -> type.array() && type.named() != null)
        .forEach(type -> out.writeInt(Types.oid(type)));
    return digest(out.nioBuffer());
  }

  public static PlanHash of(Rewritten statement) {
    return digest(ByteBuffer.wrap(REWRITTEN.toBytes(statement)));
  }

  private static void write(@Nullable Object part, ByteBuf out) {
    switch (part) {
      case null -> out.writeByte(0);
      case Column column -> write(column.type(), out.writeByte(1).writeInt(column.id()));
      case SqlType type when type.named() instanceof NamedType.Declared ->
          out.writeByte(9).writeBytes(TYPE.toBytes(type));
      case SqlType type ->
          write(type.kind(), out.writeByte(2).writeInt(type.typmod()).writeBoolean(type.array()));
      // Stored quarantines name shapes by hashes that have no strength in them.
      case Program.Strength strength when strength == Program.Strength.UPDATE -> {}
      case Enum<?> constant -> write(constant.name(), out);
      case String text -> {
        int start = out.writeByte(3).writeInt(0).writerIndex();
        out.setInt(start - Integer.BYTES, out.writeCharSequence(text, StandardCharsets.UTF_8));
      }
      case Integer number -> out.writeByte(4).writeInt(number);
      case Boolean truth -> out.writeByte(5).writeBoolean(truth);
      case List<?> list -> {
        out.writeByte(6).writeInt(list.size());
        list.forEach(each -> write(each, out));
      }
      case Expr.Constant constant ->
          write(
              constant.type(),
              out.writeByte(7)
                  .writeBytes(Values.encode(Collections.singletonList(constant.value()))));
      // A function's name and types determine its body.
      case ScalarFunction function ->
          write(List.of(function.name(), function.parameters(), function.result()), out);
      case AggregateFunction function ->
          write(List.of(function.name(), function.parameters(), function.result()), out);
      case TableFunction function ->
          write(
              List.of(
                  function.name(),
                  function.parameters(),
                  function.columnNames(),
                  function.columnTypes()),
              out);
      case Record node -> {
        write(node.getClass().getSimpleName(), out.writeByte(8));
        List<MethodHandle> fields = FIELDS.get(node.getClass());
        // Nor do they have the last field of a write.
        boolean shorter = node instanceof Program.Write<?> plain && plain.fires() == null;
        fields
            .subList(0, fields.size() - (shorter ? 1 : 0))
            .forEach(field -> write(read(field, node), out));
      }
      default -> throw new IllegalArgumentException("a plan holds a " + part.getClass());
    }
  }

  private static MethodHandle reader(RecordComponent field) {
    try {
      return MethodHandles.publicLookup()
          .unreflect(field.getAccessor())
          .asType(MethodType.genericMethodType(1));
    } catch (IllegalAccessException e) {
      throw new IllegalArgumentException("cannot read " + field, e);
    }
  }

  private static @Nullable Object read(MethodHandle field, Object node) {
    try {
      return (Object) field.invokeExact(node);
    } catch (StackOverflowError tooDeep) {
      throw tooDeep;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot read a field of " + node.getClass(), e);
    }
  }

  /** Names a relation as {@link Slots} encodes it. */
  public static PlanHash ofRelation(byte[] encoded) {
    return digest(ByteBuffer.wrap(encoded));
  }

  private static PlanHash digest(ByteBuffer bytes) {
    try {
      MessageDigest sha = MessageDigest.getInstance("SHA-256");
      sha.update(bytes);
      ByteBuffer digest = ByteBuffer.wrap(sha.digest());
      return new PlanHash(digest.getLong(), digest.getLong());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
