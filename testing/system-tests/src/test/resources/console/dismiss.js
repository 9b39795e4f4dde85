const assert = require("node:assert");

require("./browser")(async ({ page, see, signIn }) => {
  await page.setViewportSize({ width: 2560, height: 2400 });
  await signIn();
  const buttons = page.getByRole("button", { name: "Dismiss" });
  const first = await page.locator("#needs tr", { has: buttons }).first().innerText();
  await buttons.first().hover();
  // The page loads again between the two clicks, with the next row under the pointer.
  for (const clickCount of [1, 2]) {
    const loaded = clickCount === 1 ? page.waitForEvent("load") : page.waitForTimeout(1500);
    await page.mouse.down({ clickCount });
    await page.mouse.up({ clickCount });
    await loaded;
  }
  await page.reload();
  assert.equal(await buttons.count(), 1);
  await see(/^No\./, "#needs");
  await see(first.includes("billing") ? "billing" : "payouts", "#dismissed");
});
