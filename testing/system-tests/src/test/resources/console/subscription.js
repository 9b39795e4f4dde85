const assert = require("node:assert");

require("./browser")(async ({ page, see, signIn }) => {
  await signIn();
  await see("stopped", "#subscriptions");
  assert.match(await page.locator("main .alarm").first().innerText({ timeout: 5000 }), /Subscription s has stopped: .*duplicate key/);
  require("node:child_process").execFileSync("psql", ["-qc", "ALTER SUBSCRIPTION s DISABLE"]);
  await see("disabled", "#subscriptions");
  assert.doesNotMatch(await page.locator("#subscriptions").innerText(), /0 of 0/);
  assert.equal(await page.locator("#stops").count(), 0);
  assert.doesNotMatch(await page.locator("#tables").innerText(), /of 2|subscription/);
});
