package turntable.bench.payment;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import turntable.bench.data.Table;
import turntable.client.Endpoint;

/**
 * Accounts with their history, idempotency keys and entries. As a {@link Table}, it stands for all.
 */
public record PaymentTables(String schema) implements Table {
  static final int FEE_ACCOUNT = 0;
  static final int NO_ACCOUNT = -1;

  public static final List<String> NAMES = List.of("accounts", "history", "payments", "entries");

  /** Their ids start at 1, and the customers' follow. */
  public static final int MERCHANTS = 10_000;

  public static final int CUSTOMERS = 100_000;
  static final int ACCOUNTS = 1 + MERCHANTS + CUSTOMERS;

  private static final String TRIGGERS =
      """
      CREATE OR REPLACE FUNCTION %1$s.stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        NEW.changed_at := now();
        RETURN NEW;
      END $$;
      CREATE OR REPLACE FUNCTION %1$s.keep_history() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO %1$s.history (account, cents_before, cents_after, changed_at)
          VALUES (NEW.id, OLD.cents, NEW.cents, NEW.changed_at);
        RETURN NULL;
      END $$;
      CREATE OR REPLACE TRIGGER stamp BEFORE UPDATE ON %1$s.accounts
        FOR EACH ROW EXECUTE FUNCTION %1$s.stamp();
      CREATE OR REPLACE TRIGGER keep_history AFTER UPDATE ON %1$s.accounts
        FOR EACH ROW EXECUTE FUNCTION %1$s.keep_history()
      """;

  private static final String NO_TRIGGERS =
      "DROP TRIGGER IF EXISTS stamp ON %1$s.accounts; DROP TRIGGER IF EXISTS keep_history ON %1$s.accounts";

  @Override
  public int number() {
    return 0;
  }

  @Override
  public String name() {
    return "accounts";
  }

  public List<String> qualifiedNames() {
    return NAMES.stream().map(name -> schema + "." + name).toList();
  }

  /** Keeps the rows that an earlier run left. A tidy ledger has no triggers. */
  void create(Connection connection, boolean tidy) throws SQLException {
    // Every 50th account runs dry after a few payments, so that some debits must be declined.
    Endpoint.executeRetrying(
        connection,
        """
        CREATE TABLE IF NOT EXISTS %1$s.accounts (
          id integer PRIMARY KEY, cents bigint NOT NULL CHECK (cents >= 0));
        ALTER TABLE %1$s.accounts ADD COLUMN IF NOT EXISTS changed_at timestamptz;
        CREATE TABLE IF NOT EXISTS %1$s.history (
          id bigserial PRIMARY KEY, account integer NOT NULL,
          cents_before bigint NOT NULL, cents_after bigint NOT NULL, changed_at timestamptz);
        CREATE TABLE IF NOT EXISTS %1$s.payments (
          key uuid PRIMARY KEY, made_at timestamptz NOT NULL DEFAULT now());
        CREATE TABLE IF NOT EXISTS %1$s.entries (
          id bigserial PRIMARY KEY,
          payment uuid NOT NULL REFERENCES %1$s.payments,
          account integer NOT NULL REFERENCES %1$s.accounts,
          cents bigint NOT NULL);
        INSERT INTO %1$s.accounts
          SELECT id, CASE WHEN mod(id, 50) = 0 THEN 5000 ELSE 1000000000000000 END
          FROM generate_series(0, %2$s) id WHERE NOT EXISTS (SELECT FROM %1$s.accounts)
        """
            .formatted(schema, ACCOUNTS - 1));
    Endpoint.executeRetrying(connection, (tidy ? NO_TRIGGERS : TRIGGERS).formatted(schema));
    Endpoint.executeRetrying(connection, "ANALYZE " + schema + ".accounts");
  }
}
