package turntable.table.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.kernel.vector.Batches;
import turntable.sql.type.Interval;
import turntable.sql.type.NonFinite;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/** A value's bytes sort as its type's codec sorts the value. */
class KeyPartTest {
  static Stream<Arguments> values() {
    String wide = "x".repeat(511);
    return Stream.of(
        Arguments.of(
            SqlType.INT8,
            List.of(Long.MIN_VALUE, -257L, -256L, -2L, -1L, 0L, 1L, 255L, 256L, Long.MAX_VALUE)),
        Arguments.of(SqlType.BOOL, List.of(false, true)),
        Arguments.of(
            SqlType.FLOAT8,
            List.of(
                Double.NEGATIVE_INFINITY,
                -1.5,
                -Double.MIN_VALUE,
                -0.0,
                0.0,
                1e-300,
                2.0,
                Double.POSITIVE_INFINITY,
                Double.NaN)),
        Arguments.of(
            SqlType.NUMERIC,
            Stream.concat(
                    Stream.of(NonFinite.values()),
                    Stream.of(
                            "-100",
                            "-10.5",
                            "-10",
                            "-10.00",
                            "-0.001",
                            "0",
                            "0.00",
                            "0.0011",
                            "0.01",
                            "1",
                            "1.0",
                            "9.99",
                            "10",
                            "1e40",
                            "1." + "3".repeat(600),
                            "-1." + "3".repeat(600))
                        .map(BigDecimal::new))
                .toList()),
        Arguments.of(
            SqlType.TEXT,
            List.of(
                "",
                "\1",
                "\2",
                " ",
                "a",
                "a ",
                "a\1",
                "ab",
                "é",
                "｡",
                "𝄞",
                wide,
                wide + "x",
                wide + "xx",
                wide + "xy",
                wide + "𝄞",
                wide + "y")),
        Arguments.of(SqlType.of(TypeKind.BPCHAR), List.of("", "  ", "a", "a  ", "a\1", "a b")),
        Arguments.of(
            SqlType.of(TypeKind.BYTEA),
            List.of(
                new byte[0],
                new byte[] {0},
                new byte[] {0, 0},
                new byte[] {0, -1},
                new byte[] {1},
                new byte[] {2},
                new byte[] {-1},
                new byte[512],
                new byte[513])),
        Arguments.of(
            SqlType.of(TypeKind.UUID),
            List.of(new UUID(0, 0), new UUID(0, -1), new UUID(1, 0), new UUID(-1, 5))),
        Arguments.of(
            SqlType.INTERVAL,
            List.of(
                new Interval(-1, 0, 0),
                new Interval(0, -30, 1),
                new Interval(0, 0, 0),
                new Interval(0, 1, -86_400_000_000L),
                new Interval(0, 30, 0),
                new Interval(1, 0, 0),
                new Interval(Integer.MAX_VALUE, 0, Long.MAX_VALUE))));
  }

  @ParameterizedTest
  @MethodSource("values")
  void bytesKeepTheOrder(SqlType type, List<Object> values) {
    for (boolean descending : new boolean[] {false, true}) {
      KeyPart part = new KeyPart(0, -1, type, descending, false);
      for (Object left : values) {
        EntryBytes first = new EntryBytes();
        boolean exact = part.write(left, first);
        assertThat(part.skip(first.array(), 0)).isEqualTo(first.size());
        for (Object right : values) {
          EntryBytes second = new EntryBytes();
          boolean bothCut = !part.write(right, second) && !exact;
          int order = Integer.signum(Arrays.compareUnsigned(first.copy(), second.copy()));
          if (order != 0 || !bothCut) {
            assertThat(descending ? -order : order)
                .as("%s against %s", left, right)
                .isEqualTo(Integer.signum(Types.codec(type).compare(left, right)));
          }
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 240, 255, 70_000})
  void anEntryGivesItsPrimaryKeyBack(int length) {
    for (long number : new long[] {Long.MIN_VALUE, -256, -1, 0, 300, Long.MAX_VALUE}) {
      Object[] key = {number, "k".repeat(length), new BigDecimal("1.50")};
      EntryBytes entry = new EntryBytes();
      entry.add(KeyPart.PRESENT);
      entry.addRow(
          Batches.of(List.of(SqlType.INT8, SqlType.TEXT, SqlType.NUMERIC), List.<Object[]>of(key)),
          key.length,
          0,
          false);
      assertThat(EntryBytes.keyLength(entry.copy())).isOne();
      assertThat(EntryBytes.primaryKey(entry.copy(), key.length)).isEqualTo(key);
    }
  }
}
