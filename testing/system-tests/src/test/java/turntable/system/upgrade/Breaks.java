package turntable.system.upgrade;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds what keeps the builds of two {@link Listing}s from running together. It follows types from
 * the roots, so a class may move or be renamed.
 */
final class Breaks {
  /** In place of a stored record's format: a message has none, and the log's never rises. */
  private static final int TAGGED = 0;

  private static final int LOGGED = Integer.MAX_VALUE;

  private final Map<String, Map<String, String>> before;
  private final Map<String, Map<String, String>> after;
  private final Set<List<Object>> compared = new HashSet<>();
  private final List<String> found = new ArrayList<>();

  private Breaks(String before, String after) {
    this.before = parse(before);
    this.after = parse(after);
  }

  static List<String> between(String before, String after) {
    Breaks breaks = new Breaks(before, after);
    breaks.after.values().forEach(members -> members.remove(Listing.FORMAT));
    breaks.before.forEach((name, members) -> {
      if (name.startsWith(Listing.STORED)) {
        int format = Integer.parseInt(requireNonNull(members.remove(Listing.FORMAT)));
        breaks.compare(name, name, format);
      } else if (name.contains(" ")) {
        breaks.compare(name, name, name.startsWith(Listing.LOGGED) ? LOGGED : TAGGED);
      }
    });
    return breaks.found.stream().distinct().toList();
  }

  private static Map<String, Map<String, String>> parse(String listing) {
    Map<String, Map<String, String>> types = new LinkedHashMap<>();
    for (String line : listing.lines().toList()) {
      String[] halves = line.split(" = ?", 2);
      Map<String, String> members = new LinkedHashMap<>();
      for (String member : halves[1].split("; ", -1)) {
        String[] parts = member.split(": ", 2);
        members.put(parts[0], parts.length > 1 ? parts[1] : "");
      }
      members.remove("");
      types.put(halves[0], members);
    }
    return types;
  }

  private void compare(String oldName, String name, int format) {
    if (!compared.add(List.of(oldName, name, format))) {
      return;
    }
    Map<String, String> old = requireNonNull(before.get(oldName));
    Map<String, String> now = after.get(name);
    if (now == null) {
      found.add(name + " is gone");
      return;
    }
    old.forEach((member, type) -> {
      if (!now.containsKey(member)) {
        found.add(name + " has lost " + member);
      } else if (!match(type, now.get(member), format)) {
        found.add(name + " has another type for " + member);
      }
    });
    now.forEach((member, type) -> {
      if (!old.containsKey(member)) {
        checkAddition(name, member, type, format);
      }
    });
  }

  private void checkAddition(String owner, String member, String type, int format) {
    boolean field = Character.isDigit(member.charAt(0));
    if (field && format == LOGGED) {
      found.add(owner + " is in the catalog's files, and cannot gain " + member);
    } else if (field && format != TAGGED) {
      String[] words = member.split(Listing.SINCE, 2);
      if (words.length == 1 || Integer.parseInt(words[1]) <= format) {
        found.add(owner + " needs a format above " + format + " for " + member);
      }
    } else if (field && after.containsKey(type)) {
      found.add(owner + " has no default for " + member);
    } else if (!field && format != TAGGED && !member.contains(Listing.SINCE)) {
      found.add(owner + " needs @Since on " + member);
    }
  }

  private boolean match(String oldType, String type, int format) {
    String[] old = oldType.split(" ", -1);
    String[] now = type.split(" ", -1);
    for (int i = 0; i < Math.min(old.length, now.length); i++) {
      if (before.containsKey(old[i]) && after.containsKey(now[i])) {
        compare(old[i], now[i], format);
      } else if (!old[i].equals(now[i])) {
        return false;
      }
    }
    return old.length == now.length;
  }
}
