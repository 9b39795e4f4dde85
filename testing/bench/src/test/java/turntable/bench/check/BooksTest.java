package turntable.bench.check;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import turntable.bench.data.LedgerTable;

class BooksTest {
  private static final Effect CREDIT = new Effect(0, 1, 40);
  private final Books books = new Books(new LedgerTable("s", 1, 100, 7, 10, false));

  private static void verify(Books.Read read, Effect seen) {
    read.expectations(5, 5).get(5L).verify(seen, () -> "row");
  }

  @Test
  void writeUnderWayMayShowWholeOrNotAtAll() {
    Books.Write write = books.write(5, CREDIT);
    Books.Read read = books.read();
    write.acknowledged();
    books.write(5, new Effect(0, 1, 2)).refused();
    verify(read, Effect.NONE);
    verify(read, CREDIT);
    assertThatThrownBy(() -> verify(read, new Effect(0, 1, 0))).isInstanceOf(WrongAnswer.class);
    assertThatThrownBy(() -> verify(read, new Effect(0, 1, 2))).isInstanceOf(WrongAnswer.class);
  }

  @Test
  void acknowledgedWriteMustShowExactlyOnce() {
    books.write(5, CREDIT).acknowledged();
    Books.Read read = books.read();
    verify(read, CREDIT);
    assertThatThrownBy(() -> verify(read, Effect.NONE)).isInstanceOf(WrongAnswer.class);
    assertThatThrownBy(() -> verify(read, CREDIT.plus(CREDIT))).isInstanceOf(WrongAnswer.class);
  }
}
