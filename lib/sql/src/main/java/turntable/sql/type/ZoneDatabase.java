package turntable.sql.type;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputFilter;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentMap;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * One release of the tz database, such as 2026a. Each JDK comes with its own, so a cluster stores
 * one and every node that computes answers installs it.
 */
public record ZoneDatabase(String release, Map<String, ZoneRules> zones) {
  private static final ObjectInputFilter ONLY_RULES =
      ObjectInputFilter.Config.createFilter("java.time.**;!*");

  /** The rules that this process uses: the JDK's, unless others have been installed. */
  public static ZoneDatabase inUse() {
    Map<String, ZoneRules> zones = new TreeMap<>();
    for (String id : ZoneRulesProvider.getAvailableZoneIds()) {
      if (!id.startsWith(ZoneHistories.PREFIX)) {
        zones.put(id, ZoneRulesProvider.getRules(id, false));
      }
    }
    return new ZoneDatabase(ZoneRulesProvider.getVersions("Etc/UTC").lastKey(), zones);
  }

  /** The rules are in their serialized form, which every JDK must read and nothing else exposes. */
  public byte[] toBytes() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ObjectOutputStream out = new ObjectOutputStream(new GZIPOutputStream(bytes))) {
      out.writeUTF(release);
      out.writeInt(zones.size());
      for (Map.Entry<String, ZoneRules> zone : zones.entrySet()) {
        out.writeUTF(zone.getKey());
        out.writeObject(zone.getValue());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  public static ZoneDatabase fromBytes(byte[] bytes) {
    try (ObjectInputStream in =
        new ObjectInputStream(new GZIPInputStream(new ByteArrayInputStream(bytes)))) {
      in.setObjectInputFilter(ONLY_RULES);
      String release = in.readUTF();
      Map<String, ZoneRules> zones = new HashMap<>();
      for (int left = in.readInt(); left > 0; left--) {
        zones.put(in.readUTF(), (ZoneRules) in.readObject());
      }
      return new ZoneDatabase(release, zones);
    } catch (IOException | ClassNotFoundException e) {
      throw new IllegalStateException("cannot read the cluster's time-zone rules: " + e, e);
    }
  }

  /** The zones that only one of the two has, or that have other rules. */
  public SortedSet<String> differences(ZoneDatabase other) {
    SortedSet<String> ids = new TreeSet<>(zones.keySet());
    ids.addAll(other.zones.keySet());
    ids.removeIf(id -> Objects.equals(zones.get(id), other.zones.get(id)));
    return ids;
  }

  /**
   * Makes these the rules of the whole process, Spark included. Call it before any SQL is bound,
   * since a zone keeps the rules that it was made with. The JDK lets no provider replace a zone, so
   * its own are first taken out of its private table.
   */
  public void install() {
    ZoneDatabase before = inUse();
    if (zones.equals(before.zones)) {
      return;
    }
    try {
      Map<?, ?> providers =
          (Map<?, ?>)
              MethodHandles.privateLookupIn(ZoneRulesProvider.class, MethodHandles.lookup())
                  .findStaticVarHandle(ZoneRulesProvider.class, "ZONES", ConcurrentMap.class)
                  .get();
      before.zones.keySet().forEach(providers::remove);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(
          "cannot replace this JDK's time-zone rules (%s) with the cluster's (%s): %s"
              .formatted(before.release, release, e),
          e);
    }
    ZoneRulesProvider.registerProvider(new Provider());
    Zones.rulesChanged();
  }

  private final class Provider extends ZoneRulesProvider {
    @Override
    protected Set<String> provideZoneIds() {
      return zones.keySet();
    }

    @Override
    protected ZoneRules provideRules(String id, boolean forCaching) {
      return Objects.requireNonNull(zones.get(id), id);
    }

    @Override
    protected NavigableMap<String, ZoneRules> provideVersions(String id) {
      return new TreeMap<>(Map.of(release, provideRules(id, false)));
    }
  }
}
