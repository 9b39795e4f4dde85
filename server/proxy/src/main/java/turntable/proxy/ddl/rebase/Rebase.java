package turntable.proxy.ddl.rebase;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.ddl.edit.TableChanges;
import turntable.proxy.ddl.type.TypeChanges;
import turntable.sql.schema.Access;
import turntable.sql.schema.Definition.Table;
import turntable.sql.schema.StoredObject;
import turntable.sql.schema.StoredObject.ForeignKey;
import turntable.sql.schema.StoredObject.Rel;
import turntable.sql.schema.StoredObject.Role;
import turntable.sql.schema.StoredObject.Schema;

/**
 * Carries a transaction's staged changes over what others have committed since. PostgreSQL keeps in
 * several rows what is one entry here, so it would commit both. A change that cannot be carried
 * over stays as it is, and the catalog refuses it.
 */
public final class Rebase {
  private static final class Conflict extends RuntimeException {
    Conflict() {
      super(null, null, false, false);
    }
  }

  private final List<EntryChange> staged;
  private final Entries then;
  private final Entries now;

  private final TypeChanges types;

  /**
   * Whether it has rows, or may have given a column to stored ones. A new check has seen neither.
   */
  private final boolean hasValues;

  /** {@code then} and {@code now} are committed entries, without the staged changes. */
  public Rebase(List<EntryChange> staged, Entries then, Entries now, boolean writesRows) {
    this.hasValues =
        writesRows
            || staged.stream()
                .anyMatch(change ->
                    change instanceof EntryChange.Replace(Entry entry, long definedAt)
                        && entry.kind() == Entry.Kind.TABLE
                        && definedAt != 0);
    this.staged = List.copyOf(staged);
    this.then = then;
    this.now = now;

    this.types = typeChanges();
  }

  private TypeChanges typeChanges() {
    boolean any =
        staged.stream()
            .anyMatch(change ->
                change instanceof EntryChange.Require(long id, long expected)
                    && isOvertaken(id, expected)
                    && get(then, id).kind() == Entry.Kind.TYPE);
    TypeChanges changes = any ? TypeChanges.between(then, now) : TypeChanges.NONE;
    // A label could stand under a cast to one of the transaction's own domains.
    return (!changes.keepMeanings()
            && staged.stream()
                .flatMap(change -> Stream.ofNullable(entryOf(change)))
                .anyMatch(entry -> entry.kind() == Entry.Kind.TYPE))
        ? TypeChanges.NONE
        : changes;
  }

  private boolean followsAny() {
    return !types.steps().isEmpty();
  }

  private StoredObject followed(StoredObject object) {
    return types.applyTo(object);
  }

  /** Whether statements would see wrong definitions through the change, which can never commit. */
  public static boolean isHopeless(EntryChange change, Entries committed) {
    if (change instanceof EntryChange.Require(long id, long expected)) {
      Item item = committed.byId(id);
      return item != null && item.kind() == Entry.Kind.TYPE && item.entry().definedAt() != expected;
    }
    return committed.overtakes(change);
  }

  private @Nullable Item renamed(EntryChange.RequireName required) {
    Item before = then.byId(required.id());
    Item after = now.byId(required.id());
    return before != null
            && after != null
            && after.kind() == Entry.Kind.SCHEMA
            && before.entry().name().equals(required.name())
            && !after.entry().name().equals(required.name())
            && !putsTypeIn(after.id())
        ? after
        : null;
  }

  /** Such a type has the schema's former name in it. */
  private boolean putsTypeIn(long schemaId) {
    return staged.stream()
        .flatMap(change -> Stream.ofNullable(entryOf(change)))
        .filter(entry -> entry.kind() == Entry.Kind.TYPE && entry.name().parent() == schemaId)
        .map(entry -> Optional.ofNullable(then.byId(entry.id())))
        .anyMatch(before -> before.filter(type -> type.parent() == schemaId).isEmpty());
  }

  public static @Nullable Entry entryOf(EntryChange change) {
    return change instanceof EntryChange.Create create
        ? create.entry()
        : change instanceof EntryChange.Replace replace ? replace.entry() : null;
  }

  public EntryChange of(EntryChange change) {
    try {
      return switch (change) {
        case EntryChange.Create create when followsAny() ->
            new EntryChange.Create(followed(create.entry()), create.engine());
        case EntryChange.Replace(Entry entry, long expected) ->
            replace(followed(entry), expected, change);
        case EntryChange.Drop(long id, long expected) when isOvertaken(id, expected) ->
            new EntryChange.Drop(id, definedAtIfAlike(id));
        case EntryChange.Require(long id, long expected) when isOvertaken(id, expected) ->
            new EntryChange.Require(
                id,
                isOnlyIndexed(id) || isFollowedType(id)
                    ? get(now, id).entry().definedAt()
                    : definedAtIfAlike(id));
        case EntryChange.RequireName required when renamed(required) != null ->
            new EntryChange.RequireName(required.id(), get(now, required.id()).entry().name());
        case EntryChange.RequireName(long id, var _) when isFollowedType(id) ->
            new EntryChange.RequireName(id, get(now, id).entry().name());
        default -> change;
      };
    } catch (Conflict _) {
      return change;
    }
  }

  private boolean isOvertaken(long id, long expected) {
    Item before = then.byId(id);
    Item after = now.byId(id);
    return before != null
        && after != null
        && before.kind() != Entry.Kind.RECORD
        && before.entry().definedAt() == expected
        && after.entry().definedAt() != expected;
  }

  private Entry followed(Entry entry) {
    return !followsAny() || entry.kind() == Entry.Kind.RECORD
        ? entry
        : with(entry, entry.name(), entry.definedAt(), followed(objectOf(entry)));
  }

  private EntryChange replace(Entry own, long expected, EntryChange staged) {
    if (!isOvertaken(own.id(), expected)) {
      return followsAny() ? new EntryChange.Replace(own, expected) : staged;
    }
    Item base = get(then, own.id());
    Item theirs = get(now, own.id());
    StoredObject original = followed(base.object());
    StoredObject mine = objectOf(own);
    StoredObject other = theirs.object();
    boolean slight =
        own.kind() == Entry.Kind.TABLE
            && own.name().equals(base.entry().name())
            && TableChanges.onlyIndexes((Rel) original, (Rel) mine);
    require(slight || hasNoNewDependent(own.id()));
    if (slight && TableChanges.onlyIndexes((Rel) original, (Rel) other)) {
      Table both = TableChanges.withIndexesOfBoth(tableOf(original), tableOf(mine), tableOf(other));
      if (!tableOf(mine).equals(tableOf(original)) && !tableOf(other).equals(tableOf(original))) {
        original = ((Rel) original).with(both);
        mine = ((Rel) mine).with(both);
        other = ((Rel) other).with(both);
      }
    }
    long definedAt = theirs.entry().definedAt();
    return new EntryChange.Replace(
        with(
            own,
            new Versions<>(base.entry().name(), own.name(), theirs.entry().name())
                .merge(name -> name),
            definedAt,
            merge(original, mine, other)),
        definedAt);
  }

  private static Table tableOf(StoredObject table) {
    return (Table) ((Rel) table).definition();
  }

  private boolean isFollowedType(long id) {
    return types.steps().stream().anyMatch(step -> step.newer().entryId() == id)
        && (!hasValues || TypeChanges.admitsAsMuch(get(then, id), get(now, id)));
  }

  /** What rests on a table does not mind new indexes. */
  private boolean isOnlyIndexed(long id) {
    Item before = get(then, id);
    Item after = get(now, id);
    return before.kind() == Entry.Kind.TABLE
        && before.entry().name().equals(after.entry().name())
        && TableChanges.onlyIndexes(before.rel(), after.rel())
        && TableChanges.keepsUniqueKeys(before.table(), after.table());
  }

  /** The entry may differ only in what nothing rests on. */
  private long definedAtIfAlike(long id) {
    Item before = get(then, id);
    Item after = get(now, id);
    require(
        before.entry().name().equals(after.entry().name())
            && essence(followed(before.object())).equals(essence(after.object()))
            && hasNoNewDependent(id));
    return after.entry().definedAt();
  }

  private static Object essence(StoredObject object) {
    return switch (object) {
      case Rel rel -> rel.with(Access.ownedBy(rel.access().owner())).withComments(Map.of());
      case Role role -> List.of(role.administrator(), role.login(), role.verifier() != null);
      default -> object;
    };
  }

  /** The other's change has settled the claims that would tell of one. */
  private boolean hasNoNewDependent(long id) {
    if (get(now, id).entry().name().space() != Entry.Space.RELATION) {
      return true;
    }
    Set<Long> known = then.dependents(id).map(Item::id).collect(Collectors.toSet());
    return now.dependents(id).allMatch(each -> known.contains(each.id()));
  }

  private static StoredObject merge(StoredObject base, StoredObject own, StoredObject theirs) {
    return switch (own) {
      case Role role -> mergeRole(new Versions<>((Role) base, role, (Role) theirs));
      case ForeignKey key -> mergeKey(new Versions<>((ForeignKey) base, key, (ForeignKey) theirs));
      case Schema schema -> {
        Versions<Schema> all = new Versions<>((Schema) base, schema, (Schema) theirs);
        require(all.base().access().owner() == all.theirs().access().owner());
        yield new Schema(
            all.merge(Schema::access),
            all.merge(Schema::comment),
            all.merge(Schema::extensions),
            all.merge(Schema::defaults),
            all.merge(Schema::eventTriggers),
            all.merge(Schema::settings));
      }
      case Rel rel -> {
        Versions<Rel> all = new Versions<>((Rel) base, rel, (Rel) theirs);
        require(all.base().access().owner() == all.theirs().access().owner());
        yield all.merge(each -> each.with(rel.access()).withComments(Map.of()))
            .with(all.merge(Rel::access))
            .withComments(all.merge(Rel::comments));
      }
      default -> new Versions<>(base, own, theirs).merge(whole -> whole);
    };
  }

  private static ForeignKey mergeKey(Versions<ForeignKey> all) {
    return new ForeignKey(
        all.merge(ForeignKey::name),
        all.merge(ForeignKey::child),
        all.merge(ForeignKey::parent),
        all.merge(ForeignKey::rules),
        all.merge(ForeignKey::clearedIds),
        all.merge(ForeignKey::valid),
        all.merge(ForeignKey::indexIds),
        all.merge(ForeignKey::partitionId));
  }

  private static Role mergeRole(Versions<Role> all) {
    return new Role(
        all.merge(Role::administrator),
        all.merge(Role::login),
        all.merge(Role::verifier),
        all.merge(Role::connectionLimit),
        Stream.concat(all.theirs().memberOf().stream(), all.own().memberOf().stream())
            .distinct()
            .filter(group -> all.merge(role -> role.memberOf().contains(group)))
            .toList(),
        all.merge(Role::settings));
  }

  private record Versions<T>(T base, T own, T theirs) {
    /** The part as whoever has changed it has left it. */
    <P extends @Nullable Object> P merge(Function<T, P> part) {
      P original = part.apply(base);
      P mine = part.apply(own);
      P other = part.apply(theirs);
      if (Objects.equals(mine, original)) {
        return other;
      }
      // Not even the same change: the second would have failed, had it not lost its lock.
      require(Objects.equals(other, original));
      return mine;
    }
  }

  private static void require(boolean condition) {
    if (!condition) {
      throw new Conflict();
    }
  }

  private static Item get(Entries entries, long id) {
    return Objects.requireNonNull(entries.byId(id));
  }

  private static StoredObject objectOf(Entry entry) {
    return StoredObject.fromBytes(entry.definition());
  }

  private static Entry with(Entry entry, Entry.Name name, long definedAt, StoredObject object) {
    return new Entry(name, entry.id(), entry.kind(), definedAt, object.toBytes());
  }
}
