package turntable.sql.type;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HashesTest {
  private record Clock(ZoneId timeZone, long transactionTime, long statementTime)
      implements Environment {}

  private static final int VALUES = 2000;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          JSONB   | false | {"id": %s}   | 7300000000000000000 | 1
          JSONB   | false | [0.%s]       | 7300000000000000000 | 1
          JSONB   | true  | {%s}         | 7300000000000000000 | 1
          NUMERIC | false | %s           | 1                   | 18446744073709551616
          NUMERIC | true  | {1, %s}      | 1                   | 18446744073709551616
          BYTEA   | false | \\x%016x     | 0                   | 225
          """)
  void longNumbersThatDifferHaveDifferentHashes(
      TypeKind kind, boolean array, String form, BigInteger first, BigInteger step) {
    TypeCodec codec = codec(kind, array);
    assertThat(
            IntStream.range(0, VALUES)
                .mapToObj(i -> form.formatted(first.add(step.multiply(BigInteger.valueOf(i)))))
                .mapToLong(text -> codec.hash(read(codec, text)))
                .distinct()
                .count())
        .isEqualTo(VALUES);
  }

  @ParameterizedTest
  @CsvSource({
    "NUMERIC, 1.5, 1.500000000000000000000000000000",
    "NUMERIC, 0, 0.000000000000000000000000",
    "NUMERIC, 1e30, 1000000000000000000000000000000.00",
    "NUMERIC, 123456789012345678901, 123456789012345678901.000",
    "JSONB, [123456789012345678901], [123456789012345678901.0]",
    "JSONB, 0, -0.0"
  })
  void equalValuesShareTheirs(TypeKind kind, String one, String other) {
    TypeCodec codec = codec(kind, false);
    assertThat(codec.hash(read(codec, one))).isEqualTo(codec.hash(read(codec, other)));
  }

  /** These are what release a4f7e0ac stores in indexes, and sends to the catalog for keys. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          JSONB    | false | {"id": [7300000000000000001, "x"]}     | -2757235117447557147
          JSONB    | true  | {7300000000000000001}                  | 192687950990392314
          NUMERIC  | false | 36893488147419103233.5                 | 600959423767132822
          NUMERIC  | true  | {36893488147419103233,NULL}            | -7854219644341543316
          BYTEA    | false | \\x0102ff                              | 9168115524415826222
          INET     | false | 2001:db8::1                            | -1866810376763717246
          INT8     | false | 7                                      | 7145241646666111851
          TEXT     | false | seven                                  | 8844374445441803512
          FLOAT8   | false | 7.5                                    | 8940450312442629822
          BOOL     | false | t                                      | -3890943948839090055
          INTERVAL | false | 7 days                                 | 5837052947970925116
          UUID     | false | 00000000-0000-0000-0000-000000000007   | 7145241646666111851
          """)
  void lastingHashesNeverChange(TypeKind kind, boolean array, String text, long hash) {
    TypeCodec codec = codec(kind, array);
    assertThat(codec.lastingHash(read(codec, text))).isEqualTo(hash);
  }

  /** Indexes store these from cluster version 7, so a change needs a new mark in TableIndexes. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          JSONB   | false | {"id": [7300000000000000001, 1.5, "x"]} | 2573461071284513953
          JSONB   | true  | {7300000000000000001}                   | -8746665071794286507
          NUMERIC | true  | {36893488147419103233,1.5,NULL}         | -424989964860336668
          BYTEA   | true  | {abcdefghijk}                           | 6467104658877836451
          INET    | true  | {2001:db8::1}                           | -4575851988823968725
          """)
  void norDoThoseOfNewerIndexes(TypeKind kind, boolean array, String text, long hash) {
    TypeCodec codec = codec(kind, array);
    assertThat(codec.hash(read(codec, text))).isEqualTo(hash);
  }

  private static TypeCodec codec(TypeKind kind, boolean array) {
    return Types.codec(new SqlType(kind, -1, array, null));
  }

  private static Object read(TypeCodec codec, String text) {
    return codec.fromText(text, new Clock(ZoneOffset.UTC, 0, 0));
  }
}
