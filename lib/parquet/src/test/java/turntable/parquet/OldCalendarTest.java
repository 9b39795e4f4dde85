package turntable.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

class OldCalendarTest {
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          parquet-mr version 1.10.1, @version=2.4.6, day micros int96
          parquet-mr version 1.8.3, @sql.parquet.row.metadata={}, day micros int96
          parquet-mr version 1.10.1, @version=3.0.3, int96
          parquet-mr version 1.10.1, @version=3.0.3 @legacyDateTime=, day micros int96
          parquet-mr version 1.13.1, @version=3.5.1 @legacyDateTime=, day micros
          parquet-mr version 1.13.1, @version=3.5.1 @legacyINT96=, int96
          parquet-mr version 1.10.1, @version=3.1.0-amzn-0 @sql.parquet.row.metadata={}, ''
          parquet-mr version 1.16.0, @version=10.0.0, ''
          parquet-mr version 1.16.0, @version=unknown, day micros int96
          parquet-cpp-arrow version 17.0.0, @version=2.4.6, day micros int96
          parquet-mr, '', day int96
          parquet-mr version 1.8.1, '', day int96
          parquet-mr version 1.10.0, writer.time.zone=UTC writer.model.name=3.1.2, day int96
          parquet-mr version 1.13.1, writer.date.proleptic=false, day int96
          parquet-mr version 1.13.1, writer.date.proleptic=true, int96
          parquet-mr version 1.13.1, iceberg.schema={}, int96
          parquet-mr version 1.13.1, parquet.avro.schema={} writer.model.name=avro, int96
          parquet-mr-trino version 440, writer.time.zone=UTC, ''
          parquet-cpp-arrow version 17.0.0, '', ''
          DuckDB, '', ''
          """)
  void onlyValuesThatTheWriterMayHaveShiftedAreRefused(String writer, String marks, String old) {
    FileMetaData footer =
        new FileMetaData()
            .setCreated_by(writer)
            .setSchema(
                List.of(
                    new SchemaElement("root").setNum_children(3),
                    column("day", Type.INT32).setConverted_type(ConvertedType.DATE),
                    column("micros", Type.INT64).setConverted_type(ConvertedType.TIMESTAMP_MICROS),
                    column("int96", Type.INT96)));
    Stream.of(marks.replace("@", "org.apache.spark.").split(" ", -1))
        .filter(mark -> !mark.isEmpty())
        .map(mark -> mark.split("=", 2))
        .forEach(pair -> footer.addToKey_value_metadata(new KeyValue(pair[0]).setValue(pair[1])));
    assertThat(refused(footer, "0001-01-01")).isEqualTo(old);
    assertThat(refused(footer, "1582-10-14")).isEqualTo(old);
    assertThat(refused(footer, "1582-10-15")).isEqualTo(old.replace("day ", ""));
    assertThat(refused(footer, "1899-12-31")).isEqualTo(old.replace("day ", ""));
    assertThat(refused(footer, "1900-01-01")).isEmpty();
  }

  private static SchemaElement column(String name, Type type) {
    return new SchemaElement(name).setType(type).setRepetition_type(FieldRepetitionType.OPTIONAL);
  }

  private static String refused(FileMetaData footer, String date) {
    long day = LocalDate.parse(date).toEpochDay();
    return FileColumn.allOf(footer).stream()
        .filter(column -> {
          try {
            assertThat(
                    decoded(
                        FileType.of(column, OldCalendar.kindsIn(footer)),
                        stored(column.name(), day)))
                .isEqualTo(column.name().equals("day") ? day : TimeUnit.DAYS.toMicros(day));
            return false;
          } catch (SqlException e) {
            assertThat(e.state()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);
            return true;
          }
        })
        .map(FileColumn::name)
        .collect(Collectors.joining(" "));
  }

  private static Object decoded(FileType type, Object stored) {
    return stored instanceof byte[] bytes
        ? type.decoding().value(0, bytes)
        : type.decoding().value((Long) stored, new byte[0]);
  }

  private static Object stored(String column, long day) {
    return switch (column) {
      case "day" -> day;
      case "micros" -> TimeUnit.DAYS.toMicros(day);
      default ->
          ByteBuffer.allocate(12)
              .order(ByteOrder.LITTLE_ENDIAN)
              .putInt(8, (int) day + 2_440_588)
              .array();
    };
  }
}
