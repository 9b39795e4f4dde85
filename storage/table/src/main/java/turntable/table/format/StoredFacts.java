package turntable.table.format;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import turntable.lake.Fact;
import turntable.lake.PackedFacts;
import turntable.parquet.Bounds;

/** What is known of a foreign file's columns: tagged values, four for each fact. */
public final class StoredFacts {
  private static final int CONSTANT = 0;
  private static final int ONLY_NULLS = 1;
  private static final int WITHIN = 2;
  private static final int BUCKET = 3;

  private StoredFacts() {}

  public static PackedFacts pack(Map<Integer, List<Fact>> facts) {
    return new PackedFacts(toBytes(facts), StoredFacts::fromBytes);
  }

  /** Equal facts give equal bytes. */
  public static byte[] toBytes(Map<Integer, List<Fact>> facts) {
    if (facts instanceof PackedFacts packed) {
      return packed.bytes();
    }
    ByteBuf out = Unpooled.buffer();
    new TreeMap<>(facts).forEach((id, known) -> known.forEach(fact -> write(id, fact, out)));
    return ByteBufUtil.getBytes(out);
  }

  private static void write(int columnId, Fact fact, ByteBuf out) {
    Values.write((long) columnId, out);
    switch (fact) {
      case Fact.Constant constant -> write(CONSTANT, constant.value(), null, out);
      case Fact.OnlyNulls _ -> write(ONLY_NULLS, null, null, out);
      case Fact.Within(Bounds bounds) -> write(WITHIN, bounds.least(), bounds.greatest(), out);
      case Fact.Bucket(int number, int count) -> write(BUCKET, (long) number, (long) count, out);
    }
  }

  private static void write(
      long kind, @Nullable Object first, @Nullable Object second, ByteBuf out) {
    Values.write(kind, out);
    Values.write(first, out);
    Values.write(second, out);
  }

  public static Map<Integer, List<Fact>> fromBytes(byte[] bytes) {
    Map<Integer, List<Fact>> facts = new HashMap<>();
    for (ByteBuffer in = ByteBuffer.wrap(bytes); in.hasRemaining(); ) {
      List<Fact> known = facts.computeIfAbsent(intOf(Values.read(in)), _ -> new ArrayList<>(1));
      int kind = intOf(Values.read(in));
      Object first = Values.read(in);
      Object second = Values.read(in);
      known.add(
          switch (kind) {
            case CONSTANT -> new Fact.Constant(first);
            case ONLY_NULLS -> new Fact.OnlyNulls();
            case WITHIN ->
                new Fact.Within(new Bounds(requireNonNull(first), requireNonNull(second)));
            case BUCKET -> new Fact.Bucket(intOf(first), intOf(second));
            default -> throw new IllegalStateException("there is no fact of the kind " + kind);
          });
    }
    return facts;
  }

  private static int intOf(@Nullable Object value) {
    return ((Long) requireNonNull(value)).intValue();
  }
}
