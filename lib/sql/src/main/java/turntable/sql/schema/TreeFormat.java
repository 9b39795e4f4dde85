package turntable.sql.schema;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.net.codec.Codec;
import turntable.sql.SqlException;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.FromItem;
import turntable.sql.syntax.IndexShape;
import turntable.sql.syntax.Nodes;
import turntable.sql.syntax.Outline;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.Statement;
import turntable.sql.syntax.TypeName;
import turntable.sql.syntax.WindowSpec;

/** A tree as a flat list of steps, each node after its children. */
final class TreeFormat {
  private static final int ABSENT = 0;
  private static final int NUMBER = 1;
  private static final int TEXT = 2;
  private static final int LIST = 3;

  /** A kind keeps its number for good. It may gain fields at its end. */
  static final Map<Integer, Class<?>> KINDS =
      Map.ofEntries(
          Map.entry(4, Expression.ColumnId.class),
          Map.entry(5, Expression.FieldId.class),
          Map.entry(6, Expression.Constant.class),
          Map.entry(7, Expression.Literal.class),
          Map.entry(8, Expression.Infix.class),
          Map.entry(9, Expression.Prefix.class),
          Map.entry(10, Expression.Junction.class),
          Map.entry(11, Expression.Negation.class),
          Map.entry(12, Expression.Is.class),
          Map.entry(13, Expression.IsDistinct.class),
          Map.entry(14, Expression.Between.class),
          Map.entry(15, Expression.In.class),
          Map.entry(16, Expression.QuantifiedArray.class),
          Map.entry(17, Expression.QuantifiedQuery.class),
          Map.entry(18, Expression.Subquery.class),
          Map.entry(19, Expression.ExistsQuery.class),
          Map.entry(20, Expression.ArrayQuery.class),
          Map.entry(21, Expression.ArrayOf.class),
          Map.entry(22, Expression.RowOf.class),
          Map.entry(23, Expression.Subscript.class),
          Map.entry(24, Expression.Dimension.class),
          Map.entry(25, Expression.Cast.class),
          Map.entry(26, Expression.Collate.class),
          Map.entry(27, Expression.CaseWhen.class),
          Map.entry(28, Expression.Branch.class),
          Map.entry(29, Expression.SpecialForm.class),
          Map.entry(30, Expression.NamedArgument.class),
          Map.entry(31, Expression.FunctionCall.class),
          Map.entry(32, QualifiedName.class),
          Map.entry(33, TypeName.class),
          Map.entry(34, Query.class),
          Map.entry(35, Query.Select.class),
          Map.entry(36, Query.ValueRows.class),
          Map.entry(37, Query.Combination.class),
          Map.entry(38, Query.Item.class),
          Map.entry(39, Query.Ordering.class),
          Map.entry(40, Query.NamedWindow.class),
          Map.entry(41, Query.With.class),
          Map.entry(42, Query.CommonTable.class),
          Map.entry(43, Query.GroupKeys.class),
          Map.entry(44, Query.Rollup.class),
          Map.entry(45, Query.Cube.class),
          Map.entry(46, Query.GroupingSets.class),
          Map.entry(47, FromItem.Named.class),
          Map.entry(48, FromItem.Derived.class),
          Map.entry(49, FromItem.FunctionRows.class),
          Map.entry(50, FromItem.Joined.class),
          Map.entry(51, FromItem.Alias.class),
          Map.entry(52, FromItem.TypedColumn.class),
          Map.entry(53, Outline.class),
          Map.entry(54, Outline.Label.class),
          Map.entry(55, WindowSpec.class),
          Map.entry(56, WindowSpec.Frame.class),
          Map.entry(57, WindowSpec.Bound.class),
          Map.entry(58, IndexShape.class),
          Map.entry(59, IndexShape.Key.class),
          Map.entry(60, Statement.Option.class),
          Map.entry(61, Expression.ColumnName.class),
          Map.entry(62, Expression.Star.class),
          Map.entry(63, Expression.FieldOf.class),
          Map.entry(64, Expression.Inlined.class));

  private static final Map<Class<?>, Integer> NUMBERS =
      KINDS.entrySet().stream().collect(Collectors.toMap(Map.Entry::getValue, Map.Entry::getKey));

  /**
   * What the bytes hold.
   *
   * @param mark zero, with which no SQL starts
   * @param steps a kind and an argument for each
   */
  public record Code(int mark, long[] steps, List<String> texts) {}

  private static final Codec<Code> CODEC = Codec.of(Code.class);

  private TreeFormat() {}

  static boolean isTree(byte[] bytes) {
    return bytes.length > 0 && bytes[0] == 0;
  }

  static byte[] encode(Object tree) {
    List<Long> steps = new ArrayList<>();
    Map<String, Integer> texts = new LinkedHashMap<>();
    Nodes.bottomUp(
        tree,
        (node, size) -> {
          switch (node) {
            case null -> add(steps, ABSENT, 0);
            case Boolean flag -> add(steps, flag ? NUMBER : ABSENT, flag ? 1 : 0);
            case Number number ->
                add(steps, number.longValue() == 0 ? ABSENT : NUMBER, number.longValue());
            case String text -> add(steps, TEXT, texts.computeIfAbsent(text, _ -> texts.size()));
            case Enum<?> word ->
                add(steps, TEXT, texts.computeIfAbsent(word.name(), _ -> texts.size()));
            case List<?> _ -> add(steps, LIST, size);
            default -> {
              // So a tree keeps its bytes when its kinds gain fields.
              int fields = size;
              for (; fields > 0 && steps.get(steps.size() - 2) == ABSENT; fields--) {
                steps.subList(steps.size() - 2, steps.size()).clear();
              }
              add(steps, numberOf(node), fields);
            }
          }
        });
    return CODEC.toBytes(
        new Code(0, steps.stream().mapToLong(step -> step).toArray(), List.copyOf(texts.keySet())));
  }

  private static void add(List<Long> steps, long kind, long argument) {
    steps.add(kind);
    steps.add(argument);
  }

  private static int numberOf(Object node) {
    Integer number = NUMBERS.get(node.getClass());
    if (number == null) {
      throw SqlException.unsupported("a parameter, a write or a row lock in a definition");
    }
    return number;
  }

  static Object decode(byte[] bytes) {
    Code code = CODEC.fromBytes(bytes);
    List<@Nullable Object> stack = new ArrayList<>();
    for (int i = 0; i < code.steps().length; i += 2) {
      int kind = (int) code.steps()[i];
      long argument = code.steps()[i + 1];
      List<@Nullable Object> children =
          stack.subList(stack.size() - (kind < LIST ? 0 : (int) argument), stack.size());
      Object value =
          switch (kind) {
            case ABSENT -> null;
            case NUMBER -> Long.valueOf(argument);
            case TEXT -> code.texts().get((int) argument);
            case LIST -> children.stream().toList();
            default -> node(kind, children);
          };
      children.clear();
      stack.add(value);
    }
    return requireNonNull(stack.getLast());
  }

  private static Object node(int number, List<@Nullable Object> stored) {
    Class<?> kind = KINDS.get(number);
    if (kind == null || stored.size() > Nodes.fields(kind).size()) {
      // To skip what is not known would change the meaning.
      throw SqlException.unsupported("a definition with syntax from a later release");
    }
    List<@Nullable Object> values = new ArrayList<>();
    for (RecordComponent field : Nodes.fields(kind)) {
      values.add(
          as(
              field.getGenericType(),
              values.size() < stored.size() ? stored.get(values.size()) : null));
    }
    return Nodes.make(kind, values);
  }

  private static @Nullable Object as(Type type, @Nullable Object value) {
    long number = value instanceof Long stored ? stored : 0;
    if (type == boolean.class) {
      return number != 0;
    }
    if (type == int.class || type == Integer.class) {
      return (int) number;
    }
    if (type == long.class) {
      return number;
    }
    if (value instanceof List<?> list && type instanceof ParameterizedType of) {
      return list.stream().map(each -> as(of.getActualTypeArguments()[0], each)).toList();
    }
    if (value != null && type instanceof Class<?> words && words.isEnum()) {
      return Stream.of(words.getEnumConstants())
          .filter(word -> ((Enum<?>) word).name().equals(value))
          .findFirst()
          .orElseThrow(
              () -> SqlException.unsupported(value + " in a definition from a later release"));
    }
    return value;
  }
}
