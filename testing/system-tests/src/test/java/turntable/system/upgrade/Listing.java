package turntable.system.upgrade;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import turntable.net.codec.Derivation;

/**
 * Describes types as their codecs see them, one to a line: {@code name = member: type; ...}. The
 * line of a root has a space in its name, and one member.
 */
final class Listing extends Derivation<String> {
  static final String SINCE = " since ";
  static final String LOGGED = "logged ";

  static final String STORED = "stored ";
  static final String FORMAT = "format";

  private final Map<String, String> lines = new TreeMap<>();

  /** Whether components say since which format they are stored. */
  private boolean marksComponents;

  /** The highest such format in the root that is being added. */
  private int newestMark;

  void add(String root, Class<?> type) {
    lines.put(root, "is: " + derive(type));
  }

  /** Its format is at least {@code format}, and as high as that of its newest component. */
  void addStored(String root, Class<?> type, int format) {
    Listing alone = new Listing();
    alone.marksComponents = true;
    var _ = alone.derive(type);
    marksComponents = true;
    lines.put(
        STORED + root,
        "is: %s; %s: %d".formatted(derive(type), FORMAT, Math.max(format, alone.newestMark)));
  }

  /** For an enum whose constants travel as their places. */
  void addOrder(Class<?> type) {
    List<String> members = new ArrayList<>();
    for (Object constant : type.getEnumConstants()) {
      members.add(((Enum<?>) constant).name() + ": " + members.size());
    }
    lines.put("order " + type.getSimpleName(), String.join("; ", members));
  }

  String text() {
    return lines.entrySet().stream()
        .map(line -> (line.getKey() + " = " + line.getValue()).strip() + "\n")
        .collect(Collectors.joining());
  }

  @Override
  protected String plain(Plain type) {
    return type.name().toLowerCase(Locale.ROOT);
  }

  @Override
  protected String list(String element) {
    return "list " + element;
  }

  @Override
  protected String map(String key, String value) {
    return "map " + key + " " + value;
  }

  @Override
  protected String constants(Class<?> type) {
    return define(
        type,
        Stream.of(type.getEnumConstants())
            .map(each -> ((Enum<?>) each).name() + mark(each))
            .sorted());
  }

  @Override
  protected String choice(Class<?> type, SequencedMap<Class<?>, String> alternatives) {
    return define(
        type,
        alternatives.entrySet().stream()
            .map(each ->
                each.getKey().getSimpleName() + mark(each.getKey()) + ": " + each.getValue())
            .sorted());
  }

  @Override
  protected String record(Class<?> type, List<Component<String>> components) {
    components.forEach(each -> newestMark = Math.max(newestMark, each.since()));
    return define(
        type,
        components.stream()
            .map(each ->
                each.tag()
                    + " "
                    + each.name()
                    + (marksComponents && each.since() != 0 ? SINCE + each.since() : "")
                    + (each.nullable() ? ": nullable " : ": ")
                    + each.type()));
  }

  @Override
  protected String recursion(Class<?> type, Supplier<String> whole) {
    return nameOf(type);
  }

  /** Each further use of a generic type gets a prime. */
  private String define(Class<?> type, Stream<String> members) {
    String line = members.collect(Collectors.joining("; "));
    String name = nameOf(type);
    while (!lines.computeIfAbsent(name, _ -> line).equals(line)) {
      name += "'";
    }
    return name;
  }

  static String nameOf(Class<?> type) {
    return type.getCanonicalName().replaceFirst("^turntable\\.", "");
  }

  private static String mark(Object kind) {
    return since(kind) == 0 ? "" : SINCE + since(kind);
  }
}
