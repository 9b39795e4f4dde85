package turntable.system.sql;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Makes random statements from the productions in grammar.txt, and smaller variants of them. */
final class Grammar {
  /**
   * {@code «symbol»}; {@code «symbol+x»} adds a table alias to those in scope, and {@code
   * «symbol=xy»} replaces them.
   */
  private static final Pattern HOLE = Pattern.compile("«(\\w+)(?:([+=])(\\w+))?»");

  private final Map<String, List<String>> productions = new HashMap<>();

  /** A production with its holes filled. */
  record Node(String symbol, String template, List<Node> children) {
    String text() {
      return text(Node::text);
    }

    String text(Function<Node, String> ofChild) {
      Iterator<Node> next = children.iterator();
      return HOLE.matcher(template)
          .replaceAll(_ -> Matcher.quoteReplacement(ofChild.apply(next.next())));
    }

    /** The aliases that the production brings into scope for one of its holes. */
    Set<Character> aliasesBoundAt(int child) {
      String aliases =
          HOLE.matcher(template).results().skip(child).findFirst().orElseThrow().group(3);
      return aliases == null
          ? Set.of()
          : aliases.chars().mapToObj(alias -> (char) alias).collect(Collectors.toSet());
    }

    /** The aliases of enclosing queries that an expression reads. */
    Set<Character> freeAliases() {
      Set<Character> free =
          new TreeSet<>(symbol.equals("row") ? Set.of(template.charAt(0)) : Set.of());
      for (int i = 0; i < children.size(); i++) {
        Set<Character> inner = children.get(i).freeAliases();
        inner.removeAll(aliasesBoundAt(i));
        free.addAll(inner);
      }
      return free;
    }

    Stream<Node> descendants() {
      return children.stream()
          .flatMap(child -> Stream.concat(Stream.of(child), child.descendants()));
    }

    Node with(int index, Node child) {
      List<Node> changed = new ArrayList<>(children);
      changed.set(index, child);
      return new Node(symbol, template, changed);
    }
  }

  Grammar() throws IOException {
    this("grammar.txt");
  }

  Grammar(String file) throws IOException {
    add(file);
  }

  void add(String file) throws IOException {
    for (String line : ThreeWays.lines(file)) {
      String[] sides = line.split(" :=", 2);
      Stream.of(sides[1].split("¦", -1))
          .map(String::strip)
          .forEach(productions.computeIfAbsent(sides[0], _ -> new ArrayList<>())::add);
    }
  }

  /**
   * Below {@code depth} levels, only each symbol's first production is used, which must lead to an
   * end.
   */
  Node generate(String symbol, int depth, String aliases, Random random) {
    if (symbol.equals("row")) {
      return new Node(
          symbol, String.valueOf(aliases.charAt(random.nextInt(aliases.length()))), List.of());
    }
    List<String> choices = requireNonNull(productions.get(symbol), symbol);
    boolean expression = Character.isUpperCase(symbol.charAt(0));
    boolean leaf = expression && (depth <= 0 || random.nextInt(depth + 2) == 0);
    String template = choices.get(leaf ? 0 : random.nextInt(choices.size()));
    List<Node> children =
        HOLE.matcher(template)
            .results()
            .map(hole -> {
              String inScope =
                  hole.group(2) == null
                      ? aliases
                      : hole.group(2).equals("+") ? aliases + hole.group(3) : hole.group(3);
              return generate(hole.group(1), expression ? depth - 1 : depth, inScope, random);
            })
            .toList();
    return new Node(symbol, template, children);
  }

  /** Makes a statement smaller for as long as it still fails. */
  Node shrink(Node failing, Predicate<Node> fails) {
    Node smallest = failing;
    while (true) {
      int length = smallest.text().length();
      Optional<Node> next =
          variants(smallest)
              .filter(variant -> variant.text().length() < length)
              .filter(fails)
              .findFirst();
      if (next.isEmpty()) {
        return smallest;
      }
      smallest = next.get();
    }
  }

  private Stream<Node> variants(Node node) {
    Stream<Node> parts = node.descendants().filter(part -> part.symbol().equals(node.symbol()));
    Stream<Node> simplest =
        node.symbol().equals("row")
            ? Stream.empty()
            : IntStream.range(0, 3)
                .mapToObj(seed -> generate(node.symbol(), 0, "a", new Random(seed * 7919L)));
    Stream<Node> inside =
        IntStream.range(0, node.children().size())
            .boxed()
            .flatMap(i -> variants(node.children().get(i)).map(child -> node.with(i, child)));
    return Stream.of(parts, simplest, inside).flatMap(variants -> variants);
  }
}
