package turntable.proxy.ddl.type;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import turntable.catalog.api.Entry;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.sql.schema.StoredObject;
import turntable.sql.schema.TypeChange;
import turntable.sql.type.NamedType;

/** What has become of some enums and domains, for definitions that were made beside the change. */
@SuppressWarnings("BadInstanceof")
public // A pattern names a value that may be null.
record TypeChanges(List<TypeChange> steps) {
  public static final TypeChanges NONE = new TypeChanges(List.of());

  public static TypeChanges between(Entries then, Entries now) {
    List<NamedType.Declared> older = new ArrayList<>();
    then.ofKind(Entry.Kind.TYPE)
        .filter(type ->
            then.isHere(type)
                && !type.isComposite()
                && now.byId(type.id()) instanceof Item newer
                && !newer.equals(type)
                && !newer.type().equals(type.type()))
        .forEach(type -> older.add(declared(type)));
    // A domain's newer form has that of its base in it already.
    older.sort(Comparator.comparingInt(type -> type.type().declared().size()));
    List<TypeChange> steps = new ArrayList<>();
    for (int i = 0; i < older.size(); i++) {
      long id = older.get(i).entryId();
      NamedType.Declared newer = declared(requireNonNull(now.byId(id)));
      steps.add(new TypeChange(older.get(i), newer));
      older.replaceAll(type -> type.type().with(newer).declared().getFirst());
    }
    return new TypeChanges(steps);
  }

  private static NamedType.Declared declared(Item type) {
    return type.type().declared().getFirst();
  }

  public StoredObject applyTo(StoredObject object) {
    StoredObject result = object;
    for (TypeChange step : steps) {
      if (result instanceof StoredObject.Rel rel
          && rel.typeIds().contains(step.newer().entryId())) {
        result = step.of(rel);
      }
    }
    return result;
  }

  /** Whether no value that was fit for the older form has become unfit. */
  public static boolean admitsAsMuch(Item older, Item newer) {
    return !(declared(older) instanceof NamedType.Domain was
            && declared(newer) instanceof NamedType.Domain now)
        || ((was.notNull() || !now.notNull()) && was.checks().containsAll(now.checks()));
  }

  public static boolean keepsLabels(NamedType.Enumeration older, NamedType.Enumeration newer) {
    return older.labels().stream()
        .allMatch(label ->
            newer.find(label.text()) instanceof NamedType.Label same
                && same.rank() == label.rank());
  }

  /** Whether a statement did the same under the older copies as it would under the newer. */
  public boolean keepMeanings() {
    return steps.stream()
        .allMatch(step -> {
          NamedType.Declared was = step.older();
          return (was instanceof NamedType.Enumeration labels
                  && step.newer() instanceof NamedType.Enumeration now)
              ? keepsLabels(labels, now)
              : was.at(step.newer().schema(), step.newer().name()).equals(step.newer());
        });
  }
}
