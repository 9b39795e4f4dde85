package turntable.sql.bind;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.sql.schema.Definition.TableColumn;

/**
 * Where an item of a view's FROM had columns that were dropped since. An alias names columns by
 * their places, so it still counts those.
 */
public record Gaps(List<Integer> places) {
  public static final Gaps NONE = new Gaps(List.of());

  /** {@code written} has the ids of the relation's columns when the view was made. */
  public static Gaps ofRelation(Collection<Integer> written, List<TableColumn> present) {
    List<Integer> ids = written.stream().sorted().toList();
    List<Integer> kept = present.stream().map(TableColumn::id).toList();
    return new Gaps(
        IntStream.range(0, ids.size()).filter(i -> !kept.contains(ids.get(i))).boxed().toList());
  }

  /** {@code sides} has the names of both sides' columns, each {@link #spread}. */
  public static Gaps ofJoin(Collection<String> merged, List<@Nullable String> sides) {
    List<Integer> places = new ArrayList<>();
    int place = merged.size();
    for (String name : sides) {
      if (name == null) {
        places.add(place++);
      } else if (!merged.contains(name)) {
        place++;
      }
    }
    return new Gaps(List.copyOf(places));
  }

  /** The names of the columns that remain, with a null in each gap. */
  public List<@Nullable String> spread(List<String> names) {
    List<@Nullable String> all = new ArrayList<>(names);
    places.forEach(place -> all.add(place, null));
    return all;
  }

  /** An alias's names, without those that it gave to the gaps. */
  public List<String> skip(List<String> names) {
    return IntStream.range(0, names.size())
        .filter(place -> !places.contains(place))
        .mapToObj(names::get)
        .toList();
  }
}
