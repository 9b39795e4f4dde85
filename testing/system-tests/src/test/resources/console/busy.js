const assert = require("node:assert");
const psql = (...statements) => require("node:child_process").execFileSync("psql", ["-qAt", ...statements.flatMap((sql) => ["-c", sql])]).toString().trim();
const blocked = (table, list = "v") => `SELECT ${list} FROM ${table} WHERE random() < ALL (SELECT v FROM ${table})`;

require("./browser")(async ({ page, site, see, press, picture, signIn }) => {
  const find = async (text) => {
    await page.goto(`${site}/tables?name=${encodeURIComponent(text)}`);
    await page.getByRole("link", { name: "History" }).click();
  };
  psql("CREATE DATABASE shop", "\\c shop", "CREATE TABLE orders (id int)", 'CREATE TABLE "Über" (id int)');
  psql("CREATE USER ops SUPERUSER PASSWORD 'pw'", "CREATE TABLE t1 (v float8)", "CREATE TABLE t2 (v float8)");
  psql("CREATE TABLE events (day int) PARTITION BY RANGE (day)", "CREATE TABLE january PARTITION OF events FOR VALUES FROM (1) TO (32)");

  await page.goto(`${site}/table?database=shop&schema=public&name=orders`);
  await signIn("ops", "wrong");
  await signIn("ops", "pw");
  assert.match(page.url(), /name=orders/);
  await see("epoch", "#table");
  for (const [text, title] of [["shop.public.orders", "public.orders"], ["or*rs", "public.orders"], ["über", "public.Über"], ["january", "public.events"]]) {
    await find(text);
    await see(title, "#table h2");
  }

  await page.goto(site);
  await see("shop.public", "#tables");
  await see("No readings since the controller's start", "#plot");
  await page.getByLabel("Tables").fill("shop.public.orders");
  const form = { engine: "b", tables: "shop.public.orders", token: await page.locator("[name=token]").first().inputValue() };
  const clicks = await Promise.all([1, 2].map(() => page.request.post(`${site}/migrate`, { form })));
  assert.deepEqual(clicks.map((click) => click.status()), [200, 200]);
  assert.equal(psql("SELECT count(*) FROM turntable.migrations"), "1");
  await page.goto(site);
  await see("done", "#migrations");
  await page.getByRole("button", { name: "Move" }).focus();
  psql("CALL turntable.migrate('b', 'orders')");
  await see("No table had to move", "#migrations");
  assert.equal(await page.evaluate(() => document.activeElement.textContent), "Move");
  await page.getByRole("button", { name: "Undo" }).dblclick();
  await see("undo of 1", "#migrations");
  await see("0 of 5 on engine B");
  await find("orders");
  await see("undo of migration 1", "#moves");

  psql("SET application_name = billing", blocked("t1"), "SET application_name = payouts", blocked("t2"));
  await page.goto(site);
  await see(blocked("t2"), "#needs");
  await page.locator("#needs tr", { hasText: "billing" }).getByRole("button").click();
  await page.locator("#needs tr", { hasText: "billing" }).waitFor({ state: "detached" });
  await see(blocked("t2"), "#needs");

  psql(`DELETE /* ${"x".repeat(400)} */ FROM t1 WHERE random() < ALL (SELECT v FROM t1)`);
  psql(...Array.from({ length: 55 }, (_, i) => blocked("t2", "v" + ", v".repeat(i + 1))));
  await see("The first 50 of", "#needs");
  await see(/^No\./, "#needs");
  await see("it is on engine A", "#needs");
  assert.ok(await page.locator("#needs").evaluate((section) => section.scrollWidth <= section.clientWidth));
  await picture("busy");
  psql(`SET application_name = ${"W".repeat(24)}`, `CREATE ROLE ${"m".repeat(24)} SUPERUSER`, `SET SESSION AUTHORIZATION ${"m".repeat(24)}`, blocked("t1", "1"));
  await see("m".repeat(24), "#needs");
  const rightOf = (locator) => locator.evaluate((element) => element.getBoundingClientRect().right);
  assert.ok((await rightOf(page.getByRole("button", { name: "Start them on B" }))) <= (await rightOf(page.locator("main"))));
  await page.locator("#needs").getByRole("link", { name: "Next" }).click();
  await see(/^51 to /, "#needs");
  await find("t1");
  await see("DELETE", "#blockers");
  await picture("table");

  await page.goto(site);
  psql("ALTER ROLE ops NOSUPERUSER");
  await see("ops is not one");
  psql("ALTER ROLE ops SUPERUSER");
  await page.goto(`${site}/tables?name=t1`);
  await signIn("ops", "pw");
  await see("History");
  psql("ALTER ROLE ops NOSUPERUSER");
  await page.reload();
  assert.doesNotMatch(await page.locator("header").innerText(), /Sign out/);
  psql("ALTER ROLE ops NOLOGIN");
  await signIn("ops", "pw");
  await see("is not permitted to log in");
});
