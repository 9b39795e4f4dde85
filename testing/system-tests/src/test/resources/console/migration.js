const assert = require("node:assert");
const tables = Number(process.argv[2]);

require("./browser")(async ({ page, site, see, inView, press, picture, signIn }) => {
  await signIn("admin", "wrong");
  await see("The user or the password is wrong.");
  await signIn("clerk", "clerk-password");
  await see("clerk is not one");
  const psql = (sql) => require("node:child_process").execFileSync("psql", ["-qc", sql]);
  const formerAdministrator = async (user) => {
    psql(`CREATE USER ${user} SUPERUSER PASSWORD 'pw'`);
    const { request } = await page.context().browser().newContext();
    assert.equal((await request.post(`${site}/sign-in`, { form: { user, password: "pw" } })).status(), 200);
    psql(`ALTER ROLE ${user} NOSUPERUSER`);
    return async (path) => (await request.get(site + path)).status();
  };
  assert.equal(await (await formerAdministrator("bob"))("/tables?name=pay"), 401);
  const asEve = await formerAdministrator("eve");
  await signIn();
  await see(`1 of ${tables} on engine B`);
  await see(`each of ${(tables - 1).toLocaleString("en-US")} tables`, "#needs");
  await page.locator("#plot path.a").waitFor({ state: "attached" });
  await see(/^10* ms$/, "#plot svg");

  const token = await page.locator("[name=token]").first().inputValue();
  const forge = async (form, headers) => (await page.request.post(`${site}/migrate`, { form, headers })).status();
  assert.equal(await forge({ engine: "b", tables: "*" }), 403);
  assert.equal(await forge({ engine: "b", tables: "*", token }, { Origin: "http://elsewhere.invalid" }), 403);

  await page.locator("#traffic th").first().selectText();
  await page.locator("#traffic.held").waitFor();
  assert.equal(await page.evaluate(() => getSelection().toString().trim()), "engine");

  await page.getByLabel("Tables").fill("mistyped");
  await press("Move");
  await see('no table matches "mistyped"');
  assert.equal(await page.getByLabel("Tables").inputValue({ timeout: 5000 }), "mistyped");
  await page.getByLabel("Tables").fill("other_*");
  await press("Move");
  await see(`${tables} of ${tables} on engine B`);
  await see("done", "#migrations");
  await picture("overview");

  await page.getByRole("link", { name: "Report" }).click();
  await see("'<i>text</i>'");
  await see("NULLS LAST");
  assert.equal(await page.locator("i").count(), 0);
  await page.goto(site);
  await press("Dismiss");
  await press("Start them on B");
  await see("Yes.", "#needs");
  await inView("Yes. No table");
  await press("Undo");
  await see("it is on engine A", "#needs");

  await page.getByLabel("Find a table").fill("other_");
  await press("Find");
  await see(`The first 50 of ${tables - 1}.`);
  await page.getByLabel("Find a table").fill("other_17");
  await press("Find");
  await page.getByRole("link", { name: "History" }).first().click();
  await see("public.other_17");
  assert.equal(await page.locator("#moves td", { hasText: "admin" }).count(), 2);
  await see("route", "#commits");

  // Typing holds a section, so its newest row may no longer be the newest migration.
  await page.goto(site);
  await page.getByLabel("Tables").fill("other_1");
  await press("Move");
  await see("done", "#migrations tr:nth-child(2)");
  await page.getByLabel("Tables").fill("typed_*");
  await page.getByLabel("to engine").selectOption("a");
  await page.locator("#migrations.held").waitFor();
  await page.getByRole("heading", { name: "Drift" }).click();
  await page.locator("#migrations:not(.held)").waitFor();
  assert.equal(await page.getByLabel("Tables").inputValue(), "typed_*");
  assert.equal(await page.getByLabel("to engine").inputValue(), "a");
  const undo = { token, migration: await page.locator("[name=migration]").first().inputValue() };
  await forge({ engine: "b", tables: "other_2", token });
  const refused = await page.request.post(`${site}/undo`, { form: undo });
  assert.match(await refused.text(), /migration 3 is not the newest/);

  await page.goto(site);
  await page.getByLabel("Tables").fill("other_3, nosuch");
  await press("Move");
  await see('no table matches "nosuch"');

  require("node:child_process").execSync(`psql -qc 'CREATE DATABASE second' -c '\\c second' -c 'CREATE TABLE "Orders" (id int)' -c 'ALTER TABLE "Orders" SET ENGINE a'`);
  await page.goto(site);
  await page.getByLabel("Tables").fill("orders");
  await press("Move");
  await see('no table matches "orders", but second.public.Orders differs from it only in case');
  psql('CREATE TABLE "a,b" (id int); CREATE TABLE b (id int); ALTER TABLE "a,b" SET ENGINE a; ALTER TABLE b SET ENGINE a');
  await page.getByLabel("Tables").fill("a\\,b");
  await press("Move");
  await page.locator("#migrations tr", { hasText: "a\\,b" }).filter({ hasText: "done" }).getByText("1 of 1").waitFor();
  await page.getByLabel("Find a table").fill("orders ");
  await press("Find");
  await page.getByRole("link", { name: "History" }).click();
  await see("public.Orders in database second");
  await see("unseen", "#table");

  for (let tries = 0; (await asEve("/nodes")) !== 401; tries++) {
    assert.ok(tries < 150, "a former administrator still sees the nodes");
    await page.waitForTimeout(200);
  }

  await press("Sign out");
  await see("Sign in with");
  assert.equal(await forge({ engine: "b", tables: "*", token }), 401);
});
