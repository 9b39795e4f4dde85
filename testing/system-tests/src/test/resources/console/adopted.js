const assert = require("node:assert");

require("./browser")(async ({ page, inView, picture, signIn }) => {
  const row = (name, state) => page.locator("#adopted tr", { hasText: name }).filter({ has: page.getByRole("cell", { name: state, exact: true }) });
  await signIn();
  await row("watched.followed", "followed").getByText(/^\d\.\d$/).waitFor();
  await row("watched.taken", "taken over").waitFor();
  await row("public.passed", "stopped").getByText(/^([5-9]|\d\d+)\.\d$/).waitFor();
  assert.notEqual(await row("public.passed", "stopped").getByRole("cell").nth(5).innerText(), "");
  await inView(/\d+ adopted tables? ha(s|ve) an error/);
  assert.ok(!(await page.content()).includes(process.argv[2]), "the page has the lake's key");
  await picture("adopted");
});
