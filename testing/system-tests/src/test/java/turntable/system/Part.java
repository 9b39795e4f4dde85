package turntable.system;

import java.util.List;
import java.util.stream.IntStream;

/** The share of a class's tests that this JVM runs: with -Dtest.part=2/3, the second of three. */
record Part(int number, int of) {
  Part {
    if (number < 1 || number > of) {
      throw new IllegalArgumentException("there is no part %d of %d".formatted(number, of));
    }
  }

  static Part ofThisRun() {
    String[] numbers = System.getProperty("test.part", "1/1").split("/", 2);
    return new Part(Integer.parseInt(numbers[0]), Integer.parseInt(numbers[1]));
  }

  <T> List<T> shareOf(List<T> all) {
    return IntStream.range(0, all.size())
        .filter(index -> index % of == number - 1)
        .mapToObj(all::get)
        .toList();
  }
}
