package turntable.control.subscription;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import turntable.client.Endpoint;

class SourceInputTest {
  private final Random random = new Random(1);

  @Test
  void bothFormsOfAConnectionStringAgree() throws SQLException {
    assertThat(
            ConnectionString.parse(
                " host = ::1 user=u password='a \\'+@' dbname=d\\ b sslmode=require"))
        .isEqualTo(ConnectionString.parse("postgresql://u:a%20'+%40@[::1]/d%20b?sslmode=require"))
        .isEqualTo(
            new Endpoint(
                List.of("[::1]:5432"), 5432, "d b", "u", "a '+@", Map.of("sslmode", "require")));
  }

  @Test
  void anyConnectionStringIsReadOrRefusedWithoutItsPassword() {
    List<String> parts =
        List.of(
            "host=h ",
            "user=u ",
            " password=hush ",
            "port=",
            "'",
            "\\",
            "=",
            "%",
            "?",
            "&",
            "/",
            ":",
            "[",
            "9",
            "postgres://u:hush@h");
    for (int i = 0; i < 20_000; i++) {
      String text =
          random
              .ints(random.nextInt(7), 0, parts.size())
              .mapToObj(parts::get)
              .collect(Collectors.joining());
      Throwable refusal = catchThrowable(() -> ConnectionString.parse(text));
      if (refusal != null) {
        assertThat(refusal)
            .as(text)
            .isInstanceOf(SQLException.class)
            .hasMessageNotContaining("hush");
      }
    }
  }

  @Test
  void anyBytesAreAMessageOrAProtocolViolation() {
    byte[] likely = {0, 0, 0, 1, 2, -1, 't', 'n', 'u', 'N', 127};
    for (int i = 0; i < 50_000; i++) {
      ByteBuffer bytes = ByteBuffer.allocate(1 + random.nextInt(40));
      bytes.put((byte) "BCRIUDTOYx".charAt(random.nextInt(10)));
      while (bytes.hasRemaining()) {
        bytes.put(likely[random.nextInt(likely.length)]);
      }
      Throwable refusal = catchThrowable(() -> Output.read(bytes.flip()));
      if (refusal != null) {
        assertThat(refusal).hasFieldOrPropertyWithValue("SQLState", "08P01");
      }
    }
  }
}
