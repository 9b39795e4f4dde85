const assert = require("node:assert");
const psql = (sql) => require("node:child_process").execFileSync("psql", ["-qAtc", sql]).toString().trim();

require("./browser")(async ({ page, site, see, inView, press, signIn }) => {
  await page.setViewportSize({ width: 1280, height: 500 });
  await signIn();
  await see("paused", "#migrations");
  await page.getByLabel("Tables").fill("other_7");
  await press("Move");
  await see(/Migration 1 is paused, with \d+ of \d+ tables in place/);
  await press("Move");
  assert.equal(psql("SELECT state FROM turntable.migrations"), "paused");
  await page.getByLabel("Replace migration 1").check();
  await press("Move");
  await see("replaced", "#migrations");
  await see("done", "#migrations");
  await inView(/^Migrations$/);

  // The button of a row that was still running when the page was drawn.
  const token = await page.locator("[name=token]").first().inputValue();
  assert.equal((await page.request.post(`${site}/pause`, { form: { token, migration: "2" } })).status(), 200);
  await see(/Nothing was changed at [\d:]{8} UTC\. The reason then: migration 2 is done\./, "#migrations");

  await page.setViewportSize({ width: 375, height: 700 });
  const boxes = await page.locator("#migrations tr:has(button) td").evaluateAll((cells) => cells.map((cell) => cell.getBoundingClientRect().toJSON()));
  const buttons = boxes.pop();
  assert.ok(boxes.every((cell) => cell.right <= buttons.left + 1), "the buttons cover their row");
});
