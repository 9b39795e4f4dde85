package turntable.proxy.system;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.metadata.DatabaseRights;
import turntable.sql.schema.Access;
import turntable.sql.schema.Access.Grant;
import turntable.sql.schema.Access.Privilege;

/** Rights as the catalogs show them. */
final class Grants {
  /** In the order of their letters in an access list. */
  private static final List<Privilege> ORDER =
      List.of(
          Privilege.INSERT,
          Privilege.SELECT,
          Privilege.UPDATE,
          Privilege.DELETE,
          Privilege.TRUNCATE,
          Privilege.REFERENCES,
          Privilege.TRIGGER,
          Privilege.USAGE,
          Privilege.CREATE,
          Privilege.TEMPORARY,
          Privilege.CONNECT,
          Privilege.EXECUTE);

  private static final String LETTERS = "arwdDxtUCTcX";

  private Grants() {}

  /**
   * The owner's rights, then those granted. {@code kind} is a relkind, or n for a schema, or d for
   * a database.
   */
  static Stream<Grant> all(Access access, char kind) {
    String owned =
        switch (kind) {
          case 'f' -> "X";
          case 'n' -> "UC";
          case 'd' -> "CTc";
          case 'S' -> "rwU";
          default -> "arwdDxt";
        };
    return Stream.concat(
            owned
                .chars()
                .mapToObj(letter ->
                    new Grant(Directory.ownerId(access), ORDER.get(LETTERS.indexOf(letter)))),
            access.grants().stream())
        .distinct();
  }

  /** Items such as {@code alice=r/bob}; null while nothing has been granted. */
  static @Nullable List<String> acl(Access access, char kind, Directory directory) {
    return access.grants().isEmpty() ? null : items(access, kind, directory);
  }

  /** What a null access list stands for. {@code kind} is as {@code acldefault} takes it. */
  static List<String> ownersAlone(long owner, String kind, Directory directory) {
    return switch (kind) {
      case "r", "n" -> items(Access.ownedBy(owner), kind.charAt(0), directory);
      case "s" -> items(Access.ownedBy(owner), 'S', directory);
      case "d" -> items(DatabaseRights.inFull(Access.ownedBy(owner)), 'd', directory);
      case "f" ->
          items(
              new Access(owner, List.of(new Grant(Access.PUBLIC, Privilege.EXECUTE))),
              'f',
              directory);
      // No other kind of object has an access list here.
      default -> List.of();
    };
  }

  static List<String> items(Access access, char kind, Directory directory) {
    Map<Long, List<Privilege>> byGrantee =
        all(access, kind)
            .collect(
                Collectors.groupingBy(
                    Grant::grantee,
                    LinkedHashMap::new,
                    Collectors.mapping(Grant::privilege, Collectors.toList())));
    List<String> items = new ArrayList<>();
    byGrantee.forEach((grantee, privileges) -> {
      StringBuilder item =
          new StringBuilder(grantee == Access.PUBLIC ? "" : quoted(directory.roleName(grantee)))
              .append('=');
      privileges.stream()
          .map(ORDER::indexOf)
          .sorted()
          .forEach(index -> item.append(LETTERS.charAt(index)));
      items.add(
          item.append('/')
              .append(quoted(directory.roleName(Directory.ownerId(access))))
              .toString());
    });
    if (kind == 'f' || kind == 'd') {
      items.sort(Comparator.comparing(item -> !item.startsWith("=")));
    }
    return items;
  }

  /** Unlike a statement, an access list leaves capitals and keywords bare. */
  private static String quoted(String role) {
    return role.matches("\\w+") ? role : '"' + role.replace("\"", "\"\"") + '"';
  }
}
