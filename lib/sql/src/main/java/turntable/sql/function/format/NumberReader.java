package turntable.sql.function.format;

import java.math.BigDecimal;
import turntable.sql.SqlException;
import turntable.sql.function.format.Template.Item;
import turntable.sql.type.Numerics;
import turntable.sql.type.SqlType;
import turntable.sql.type.Texts;

/**
 * To_number. Each position of the template takes about one character, and keeps it if it is a
 * digit, a point or a sign.
 */
public final class NumberReader {
  private final String text;
  private final NumberTemplate template;
  private final StringBuilder digits = new StringBuilder();
  private String sign = "";
  private int at;
  private int point = -1;

  private NumberReader(String text, NumberTemplate template) {
    this.text = text;
    this.template = template;
  }

  public static Object read(String text, String templateText) {
    NumberTemplate template = new NumberTemplate(templateText);
    if (template.has("RN") || template.has("EEEE") || template.has("V")) {
      throw SqlException.unsupported("RN, EEEE or V in to_number");
    }
    NumberReader reader = new NumberReader(text, template);
    template.items.stream().takeWhile(_ -> reader.at < text.length()).forEach(reader::read);
    BigDecimal value = (BigDecimal) Numerics.parse(reader.sign + reader.digits);
    return value.signum() == 0
        ? value
        : Numerics.fit(value, SqlType.numeric(template.before + value.scale(), value.scale()));
  }

  private void read(Item item) {
    switch (item.keyword()) {
      case "" -> at = text.offsetByCodePoints(at, 1);
      case "9", "0", ".", "D" -> position(Texts.isDigit(item.keyword().charAt(0)));
      case ",", "G" -> at += peek() == ',' && !template.has("FM") ? 1 : 0;
      case "L" -> skipDecoration();
      case "TH" -> {
        skipDecoration();
        skipDecoration();
      }
      case "MI", "PL", "SG" -> {
        if (!takeSign(
            item.keyword().equals("MI") ? "-" : item.keyword().equals("PL") ? "+" : "+-")) {
          skipDecoration();
        }
      }
      default -> {}
    }
  }

  private void position(boolean forDigit) {
    at += peek() == ' ' ? 1 : 0;
    if (forDigit && sign.isEmpty() && digits.isEmpty()) {
      takeSign(template.has("PR") ? "+-<" : "+-");
    }
    char c = peek();

    boolean kept =
        Texts.isDigit(c)
            ? point < 0 || digits.length() - point <= template.after
            : c == '.' && point < 0 && template.has(".");
    if (kept) {
      point = c == '.' ? digits.length() : point;
      digits.append(c);
    }
    boolean signMayFollow = sign.isEmpty() && !digits.isEmpty();
    if (signMayFollow && !kept && template.hasPlacedSign() && takeSign("+-")) {
      return;
    }
    at++;
    if (signMayFollow && kept && template.has("S")) {
      takeSign("+-");
    }
  }

  private boolean takeSign(String signs) {
    if (signs.indexOf(peek()) < 0) {
      return false;
    }
    sign = text.charAt(at++) == '+' ? "+" : "-";
    return true;
  }

  private void skipDecoration() {
    if (at < text.length() && "0123456789.,+-".indexOf(peek()) < 0) {
      at = text.offsetByCodePoints(at, 1);
    }
  }

  private char peek() {
    return at < text.length() ? text.charAt(at) : 0;
  }
}
