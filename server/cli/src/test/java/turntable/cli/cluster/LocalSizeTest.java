package turntable.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class LocalSizeTest {
  @ParameterizedTest
  @CsvSource({"7000, 3, 0", "8000, 3, 0", "3500, 1, 0", "12000, 5, 2", "64000, 3, 4"})
  void theHeapsLeaveAnEighthOfTheMemory(int memoryMb, int catalogs, int relays) {
    int engines = catalogs == 1 ? 1 : 2;
    LocalSize size = new LocalSize();
    String options =
        "--memory=%d --catalogs=%d --relays=%d --engines-a=%d --engines-b=%4$d --blobs=%2$d"
            .formatted(memoryMb, catalogs, relays, engines);
    CommandLine.populateCommand(size, options.split(" "));
    assertThat(size.describe(7000).nodes().stream().mapToInt(NodeDescription::memoryMb).sum())
        .isBetween(memoryMb * 7 / 8 - 20, memoryMb * 7 / 8);
  }
}
