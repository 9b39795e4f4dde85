const assert = require("node:assert");
const psql = (...statements) => require("node:child_process").execFileSync("psql", ["-qAt", ...statements.flatMap((sql) => ["-c", sql])]);

require("./browser")(async ({ page, site, see, signIn }) => {
  const text = (part) => page.locator(part).innerText();
  const find = (name) => page.goto(`${site}/tables?name=${encodeURIComponent(name)}`);
  psql("CREATE DATABASE shop", "\\c shop", 'CREATE TABLE "Orders" (id int)');

  await signIn("admin", "wrong");
  await see("The user or the password is wrong.");
  assert.equal(await page.getByLabel("User").inputValue(), "admin");
  await signIn();

  await see("Yes.", "#needs");
  await see("engine-a-2 (down)", "#nodes");
  await page.getByText("No engine-a node is up.").waitFor({ state: "detached" });
  psql("ALTER SYSTEM SET turntable.default_engine = a");
  await see("No engine-a node is up.", "#alarms");

  psql("CALL turntable.migrate('a', '*')");
  await see("Migration 1 has halted: no engine A node is running", "#halt");
  psql("CALL turntable.migrate('b', '*')");
  await see("replaced", "#migrations");
  assert.equal(await page.locator("#halt").count(), 0);

  for (const name of ["shop.public", 'public."Orders"', 'shop.public."Orders"']) {
    await find(name);
    assert.deepEqual(await page.locator("#found h3").allInnerTexts(), ["Database shop"], name);
  }
  await find("nothing");
  await see("No table has that in its name.");
  await page.goto(`${site}/table?database=shop&schema=public&name=gone`);
  assert.match(await text("main"), /There is no such table\.\s*$/);

  const [cookie] = await page.context().cookies();
  await page.context().addCookies([{ ...cookie, value: "from-before-a-restart" }]);
  await page.goto(site);
  await see("Your sign-in has ended");
});
