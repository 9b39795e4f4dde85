package turntable.proxy.system;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.metadata.Item;
import turntable.metadata.Link;
import turntable.sql.parse.Identifiers;
import turntable.sql.schema.KeyRules;
import turntable.sql.schema.StoredObject.KeyEnd;

/** The four triggers by which PostgreSQL would enforce each foreign key. */
final class KeyTriggers {
  /** In the order of their ids. The first two are the parent's. */
  private static final List<String> EVENTS = List.of("DELETE", "UPDATE", "INSERT", "UPDATE");

  /** As tgtype has them: after the event, for each row. */
  private static final List<Integer> TYPES = List.of(9, 17, 5, 17);

  /** Their functions' ids count up from here, two to a kind. */
  private static final int FIRST_FUNCTION = 1644;

  private static final List<String> KINDS =
      List.of("check", "cascade", "restrict", "setnull", "setdefault", "noaction");

  private record Trigger(Item key, int place) {
    long id() {
      return key.id() * EVENTS.size() + place;
    }

    boolean ofParent() {
      return place < 2;
    }

    String name() {
      return "RI_ConstraintTrigger_" + (ofParent() ? "a_" : "c_") + id();
    }

    KeyEnd own() {
      return ofParent() ? key.foreignKey().parent() : key.foreignKey().child();
    }

    KeyEnd other() {
      return ofParent() ? key.foreignKey().child() : key.foreignKey().parent();
    }

    KeyRules rules() {
      return key.foreignKey().rules();
    }

    String kind() {
      if (!ofParent()) {
        return "check";
      }
      return switch (place == 0 ? rules().onDelete() : rules().onUpdate()) {
        case CASCADE -> "cascade";
        case RESTRICT -> "restrict";
        case SET_NULL -> "setnull";
        case SET_DEFAULT -> "setdefault";
        case NO_ACTION -> "noaction";
      };
    }

    /** An action never waits. */
    boolean deferrable() {
      return rules().deferrable() && (!ofParent() || kind().equals("noaction"));
    }

    boolean deferred() {
      return deferrable() && rules().initiallyDeferred();
    }
  }

  private KeyTriggers() {}

  static Contents<?> contents() {
    return new Contents<>(
            Contents.PER_RELATION,
            seek -> seek.relations().flatMap(table -> of(table.id(), seek.directory())))
        .with("oid", Trigger::id)
        .key("tgrelid", Seek.Key.ID, t -> t.own().tableId())
        .with("tgname", Trigger::name)
        .with("tgfoid", t -> FIRST_FUNCTION + 2 * KINDS.indexOf(t.kind()) + t.place() % 2)
        .with("tgtype", t -> TYPES.get(t.place()))
        .with("tgenabled", t -> t.own().enforced() ? 'O' : 'D')
        .constant("tgisinternal", true)
        .constant("tgparentid tgnargs", 0L)
        .with("tgqual tgoldtable tgnewtable", (_, _) -> null)
        .constant("tgattr", List.of())
        .constant("tgargs", new byte[0])
        .with("tgconstrrelid", t -> t.other().tableId())
        .with(
            "tgconstrindid",
            (t, directory) ->
                ForeignKeyCatalogs.index(Link.of(t.key(), directory.entries()), directory).id())
        .with("tgconstraint", t -> t.key().id())
        .with("tgdeferrable", Trigger::deferrable)
        .with("tginitdeferred", Trigger::deferred);
  }

  private static Stream<Trigger> of(long tableId, Directory directory) {
    return directory
        .entries()
        .foreignKeys(tableId)
        .flatMap(KeyTriggers::of)
        .filter(t -> t.own().tableId() == tableId);
  }

  private static Stream<Trigger> of(Item key) {
    return IntStream.range(0, EVENTS.size()).mapToObj(place -> new Trigger(key, place));
  }

  static @Nullable String definition(long oid, boolean pretty, Directory directory) {
    Item key = directory.entries().byId(oid / EVENTS.size());
    if (key == null
        || key.kind() != Entry.Kind.CONSTRAINT
        || directory.relation(key.foreignKey().child().tableId()) == null) {
      return null;
    }
    return of(key)
        .filter(t -> t.id() == oid)
        .map(t -> definition(t, pretty, directory))
        .findFirst()
        .orElse(null);
  }

  private static String definition(Trigger t, boolean pretty, Directory directory) {
    RelationInfo table = requireNonNull(directory.relation(t.own().tableId()));
    String event = EVENTS.get(t.place());
    return "CREATE CONSTRAINT TRIGGER %s AFTER %s ON %s FROM %s %sDEFERRABLE INITIALLY %s FOR EACH ROW EXECUTE FUNCTION \"RI_FKey_%s_%s\"()"
        .formatted(
            Identifiers.quote(t.name()),
            event,
            pretty ? directory.shortestName(table) : table.qualifiedName(),
            directory.shortestName(requireNonNull(directory.relation(t.other().tableId()))),
            t.deferrable() ? "" : "NOT ",
            t.deferred() ? "DEFERRED" : "IMMEDIATE",
            t.kind(),
            event.substring(0, 3).toLowerCase(Locale.ROOT));
  }
}
