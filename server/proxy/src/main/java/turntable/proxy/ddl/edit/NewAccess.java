package turntable.proxy.ddl.edit;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.metadata.DatabaseRights;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.sql.schema.Access;
import turntable.sql.schema.StoredObject;

/**
 * The rights that a new object starts with: the database's defaults for its maker, and those of its
 * schema besides.
 */
public final class NewAccess {
  private NewAccess() {}

  public static Access of(Entry.Kind kind, long owner, @Nullable Item schema, Entries entries) {
    return new Access(
        owner,
        Stream.concat(
                stated(DatabaseRights.holder(entries), owner, kind).orElse(builtIn(kind)).stream(),
                stated(schema, owner, kind).orElse(List.of()).stream())
            .distinct()
            .toList());
  }

  public static List<Access.Grant> builtIn(Entry.Kind kind) {
    return kind == Entry.Kind.ROUTINE
        ? List.of(new Access.Grant(Access.PUBLIC, Access.Privilege.EXECUTE))
        : List.of();
  }

  public static Optional<List<Access.Grant>> stated(
      @Nullable Item holder, long role, Entry.Kind kind) {
    if (holder == null) {
      return Optional.empty();
    }
    return ((StoredObject.Schema) holder.object())
        .defaults().stream()
            .filter(each -> each.role() == role && each.kind().equals(letter(kind)))
            .map(Access.Default::grants)
            .findFirst();
  }

  public static String letter(Entry.Kind kind) {
    return switch (kind) {
      case TABLE, VIEW -> "r";
      case SEQUENCE -> "S";
      case ROUTINE -> "f";
      case SCHEMA -> "n";
      default -> "";
    };
  }
}
