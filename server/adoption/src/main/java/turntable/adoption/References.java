package turntable.adoption;

import java.util.List;
import java.util.Optional;
import turntable.catalog.api.Catalog;
import turntable.metadata.Mirror;
import turntable.table.TableHistory;

/** Says which files belong to a cluster's tables, and yet are not the cluster's. */
public final class References {
  private static final int MOST_NAMED = 20;

  private References() {}

  /** A sentence for a backup to end with, if there is an adopted table. */
  public static Optional<String> ofBackup(Catalog catalog) {
    List<String> roots =
        Cluster.adoptedIn(new Mirror(catalog).confirmed(TableHistory.deadline()))
            .map(table -> TableFolder.ofRoot(Cluster.adoptionOf(table).root()).location())
            .distinct()
            .sorted()
            .toList();
    return roots.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "The backup only refers to the files of adopted tables, and has no copy of them. They are in: "
                + String.join(", ", roots.subList(0, Math.min(MOST_NAMED, roots.size())))
                + (roots.size() > MOST_NAMED ? ", and more: see turntable.adopted." : "."));
  }
}
