const assert = require("node:assert");

require("./browser")(async ({ page, site, see, press, picture, signIn }) => {
  await signIn();
  await see("halted", "#migrations");
  await see(/Migration \d+ has halted: .*drift was found/, "#halt");
  await see("1 table went back to engine A", "#migrations");
  const [, report] = (await page.locator("#migrations").innerText()).match(/drift was found: see report (\d+)/);
  await see("open", "#drift");
  await page.getByRole("link", { name: "Report" }).click();
  await see(`Drift report ${report} open`);
  await see("public.payments");
  const text = (title) => page.locator("section", { hasText: title }).locator("pre").innerText();
  assert.match(await text("the client's text"), /FROM payments ORDER BY fee/);
  assert.match(await text("the rewritten text"), /NULLS LAST/);
  assert.notEqual(await text("Rows from A"), await text("Rows from B"));
  await picture("drift");
  await page.goto(site);
  await press("Resume");
  await see("done", "#migrations");
  assert.equal(await page.locator("#halt").count(), 0);
  await see("FROM payments ORDER BY fee", "#needs");
});
