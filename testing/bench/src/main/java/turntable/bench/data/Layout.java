package turntable.bench.data;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * One of the table schemas: the common ledger columns, in differing types, and some columns of its
 * own.
 */
public record Layout(int number, boolean indexed) {
  private static final List<String> NAMES =
      List.of(
          "payments",
          "payouts",
          "refunds",
          "disputes",
          "fees",
          "invoices",
          "transfers",
          "reserves",
          "holds",
          "captures",
          "credits",
          "debits",
          "settlements",
          "chargebacks",
          "deposits",
          "withdrawals",
          "rebates",
          "taxes",
          "tips",
          "loans",
          "advances",
          "adjustments",
          "subscriptions",
          "wallets");
  public static final int COUNT = NAMES.size();

  public String name() {
    return NAMES.get(number);
  }

  private static final Map<Layout, List<Field>> FIELDS = new ConcurrentHashMap<>();

  public List<Field> fields() {
    return FIELDS.computeIfAbsent(this, Layout::listFields);
  }

  private List<Field> listFields() {
    List<Field> fields =
        new ArrayList<>(
            List.of(
                Field.ID,
                Field.REF,
                Field.AMOUNT,
                Field.FEE,
                Field.QTY,
                Field.STATUS,
                Field.BOOKED_AT));
    List<Field> optional =
        List.of(Field.MEMO, Field.RISK, Field.SETTLED, Field.DUE_ON, Field.BATCH);
    for (int bit = 0; bit < optional.size(); bit++) {
      if ((number >> bit & 1) == 1) {
        fields.add(optional.get(bit));
      }
    }
    if (indexed) {
      fields.addAll(List.of(Field.TOKEN, Field.CUSTOMER));
    }
    return List.copyOf(fields);
  }

  public String type(Field field) {
    return switch (field) {
      case ID, BATCH, CUSTOMER -> "bigint";
      case REF -> number % 2 == 0 ? "bigint" : "integer";
      case AMOUNT -> number % 3 == 0 ? "numeric(14,2)" : "numeric(12,2)";
      case FEE -> "numeric(10,4)";
      case QTY -> number % 5 == 0 ? "smallint" : "integer";
      case STATUS -> number % 4 < 2 ? "text" : "varchar(12)";
      case BOOKED_AT -> "timestamptz";
      case MEMO, TOKEN -> "text";
      case RISK -> "double precision";
      case SETTLED -> "boolean";
      case DUE_ON -> "date";
    };
  }

  /** Every column's name, in order. Traffic changes only the last three. */
  public List<String> columnNames() {
    return Stream.concat(fields().stream().map(Field::column), Stream.of("balance", "rev", "swept"))
        .toList();
  }
}
