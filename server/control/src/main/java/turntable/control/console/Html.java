package turntable.control.console;

import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Markup. Anything that is not already Html is escaped on its way in, so users' text stays text.
 */
record Html(String markup) {
  static final Html NONE = new Html("");

  /** Fills each %s of a fixed template. */
  static Html of(String template, Object... values) {
    return new Html(
        template.formatted(
            Arrays.stream(values)
                .map(value ->
                    value instanceof Html html ? html.markup() : escape(String.valueOf(value)))
                .toArray()));
  }

  static Html quiet(String text) {
    return of("<p class=\"quiet\">%s</p>", text);
  }

  static Html alarm(String text) {
    return of("<p class=\"alarm\" role=\"alert\">%s</p>", text);
  }

  /** A group that the page's script adds, replaces and removes by its id. */
  static Html alarms(String id, Stream<String> texts) {
    Html all = join(texts.map(Html::alarm));
    return all.equals(NONE) ? NONE : of("<div id=\"%s\">%s</div>", id, all);
  }

  /** The page's script replaces each section, by its id, when it changes. */
  static Html section(String id, String title, boolean wide, Html content) {
    return of(
        "<section id=\"%s\" class=\"%s\"><h2>%s</h2>%s</section>",
        id, wide ? "wide" : "", title, content);
  }

  static Html join(Stream<Html> parts) {
    return new Html(parts.map(Html::markup).collect(Collectors.joining()));
  }

  private static String escape(String text) {
    return text.replace("&", "&amp;")
        .replace("<", "&lt;")
        .replace(">", "&gt;")
        .replace("\"", "&quot;")
        .replace("'", "&#39;");
  }
}
