package turntable.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import turntable.catalog.Commits;
import turntable.catalog.api.Commit;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Engine;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.Part;

class FullDisksTest {
  private static Part part(long table, String operation, long rowDelta) {
    return new Part(
        table,
        Engine.A,
        1,
        1,
        1,
        0,
        0,
        0,
        null,
        Long.MAX_VALUE,
        rowDelta,
        operation,
        0,
        new byte[99]);
  }

  @ParameterizedTest
  @CsvSource({
    "delete, -1, lock, 0, false, true",
    "transaction, -100, delete, -1, false, true",
    "merge, -1, lock, 0, false, true",
    "insert, 100, delete, -100, true, true",
    "transaction, 0, lock, 0, true, true",
    "insert, 1, lock, 0, true, false",
    "insert, 1, delete, -2, false, false",
    "update, 0, delete, -1, false, false",
    "merge, 0, lock, 0, false, false"
  })
  void deletionsAndSchemaChangesGoOnWhateverTheirOperation(
      String first, long firstRows, String second, long secondRows, boolean ddl, boolean goesOn) {
    EntryChange change =
        ddl ? new EntryChange.Replace(Commits.table(1, "t"), 1) : new EntryChange.Require(1, 1);
    Command write =
        new Command.Write(
            new Commit(
                new CommitId(0, 1),
                List.of(part(1, first, firstRows), part(2, second, secondRows)),
                List.of(change)));
    assertThat(write.onFullDisks())
        .isInstanceOf(goesOn ? Command.Write.class : Command.RefuseRows.class);
  }
}
