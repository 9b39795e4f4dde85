package turntable.sql.schema;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;

final class SharedLabelsTest {
  @Test
  void decodedCopiesOfAnEnumShareItsLabels() {
    SqlType type =
        new NamedType.Enumeration(
                20_000, "public", "mood", List.of(new NamedType.Label(1, "calm", 1, 1)))
            .type();
    byte[] stored =
        StoredObject.tableBytes(
            new Definition.Table(
                List.of(
                    new Definition.TableColumn(
                        1, "m", type, false, null, Definition.Identity.NONE, null)),
                null,
                List.of(),
                List.of(),
                2));
    assertThat(labelsIn(stored)).isSameAs(labelsIn(stored));
  }

  private static List<NamedType.Label> labelsIn(byte[] stored) {
    return ((NamedType.Enumeration)
            StoredObject.tableDefinition(stored).columns().getFirst().type().named())
        .labels();
  }
}
