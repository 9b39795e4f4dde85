package turntable.control.subscription;

import static java.util.stream.Collectors.toMap;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * What a table's stamp does not show of it on the source. It is stored as words among the
 * memberships, which earlier releases ignore. Those releases' copies have the empty one.
 *
 * @param kinds a bit for each kind of change that is published
 * @param columns how many have been numbered, dropped ones included
 * @param labels the {@link Published#digest} of each name inside its columns' types, by the type's
 *     id, a dot, and the label's id or the field's number
 * @param storage by the id of the table, or of each of its partitions
 */
record Outline(int kinds, int columns, Map<String, String> labels, Map<Long, Storage> storage) {
  /** {@code toast} is the id of the table for its long values, or 0 if it can have none. */
  record Storage(long file, long toast) {
    private static Storage read(String text) {
      String[] parts = text.split(",", 2);
      return new Storage(Long.parseLong(parts[0]), Long.parseLong(parts[1]));
    }
  }

  /** The first characters of its words. */
  private static final String KINDS = "%";

  private static final String COLUMNS = "+";
  private static final String LABEL = "~";
  private static final String STORAGE = "*";

  /** Its words, for a row of {@link Published}'s query. */
  static final String WORDS =
      """
      ARRAY['%' || kinds, '+' || relnatts] || ARRAY(SELECT '*' || unnest(storage)) || ARRAY(
        WITH RECURSIVE used (type) AS (SELECT atttypid FROM pg_attribute WHERE attrelid = id AND atttypid >= 16384
          UNION SELECT unnest(ARRAY[typbasetype, typelem] || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid))
            FROM used JOIN pg_type y ON y.oid = type)
        SELECT concat('~', type, '.', key, '=', left(md5(convert_to(label, 'UTF8')), 6))
        FROM used JOIN pg_type y ON y.oid = type,
          LATERAL (SELECT e.oid::int8, enumlabel FROM pg_enum e WHERE enumtypid = type
            UNION ALL SELECT attnum, attname FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0) l (key, label))
      """;

  static Outline read(List<String> words) {
    return new Outline(
        after(KINDS, words).mapToInt(Integer::parseInt).sum(),
        after(COLUMNS, words).mapToInt(Integer::parseInt).sum(),
        pairs(LABEL, words, key -> key, digest -> digest),
        pairs(STORAGE, words, Long::valueOf, Storage::read));
  }

  static boolean owns(String word) {
    return Stream.of(KINDS, COLUMNS, LABEL, STORAGE).anyMatch(word::startsWith);
  }

  private static Stream<String> after(String mark, List<String> words) {
    return words.stream().filter(word -> word.startsWith(mark)).map(word -> word.substring(1));
  }

  private static <K, V> Map<K, V> pairs(
      String mark, List<String> words, Function<String, K> key, Function<String, V> value) {
    return after(mark, words)
        .map(word -> word.split("=", 2))
        .collect(toMap(pair -> key.apply(pair[0]), pair -> value.apply(pair[1])));
  }

  Stream<String> words() {
    return isEmpty()
        ? Stream.of()
        : Stream.of(
                Stream.of(KINDS + kinds, COLUMNS + columns),
                labels.entrySet().stream()
                    .map(each -> LABEL + each.getKey() + "=" + each.getValue()),
                storage.entrySet().stream()
                    .map(each ->
                        STORAGE
                            + each.getKey()
                            + "="
                            + each.getValue().file()
                            + ","
                            + each.getValue().toast()))
            .flatMap(words -> words);
  }

  boolean isEmpty() {
    return storage.isEmpty();
  }

  Outline withColumns(int count) {
    return new Outline(kinds, count, labels, storage);
  }

  /** The keys of the labels that have another name by {@code now}. */
  List<String> relabelledBy(Outline now) {
    return labels.keySet().stream()
        .filter(key -> now.labels.containsKey(key) && !now.labels.get(key).equals(labels.get(key)))
        .toList();
  }
}
