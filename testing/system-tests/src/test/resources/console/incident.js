const nodes = JSON.parse(process.argv[2]);
const signal = (how, prefix) => nodes.filter((node) => node.name.startsWith(prefix)).forEach((node) => process.kill(node.pid, how));

require("./browser")(async ({ page, see, inView, picture, signIn }) => {
  const whileFrozen = async (prefix, check) => {
    signal("SIGSTOP", prefix);
    await check().finally(() => signal("SIGCONT", prefix));
  };
  await signIn();
  await see(/^0 of [1-9]\d* on engine B/);
  await page.locator("#nodes").scrollIntoViewIfNeeded();
  await whileFrozen("proxy-1", async () => {
    await see("proxy-1 is down.");
    await inView("proxy-1 is down.");
    await see(/^0 of [1-9]\d* on engine B/);
  });
  await whileFrozen("proxy", async () => {
    await page.evaluate(() => {
      const notice = document.getElementById("stale");
      window.watching = setInterval(() => (window.blamed ||= !notice.hidden && notice.textContent.includes("controller")), 100);
    });
    await see("No proxy node is up.");
    await page.getByText(/No proxy (has )?answered in time/).locator("visible=true").first().waitFor();
    require("node:assert").ok(!(await page.evaluate(() => (clearInterval(window.watching), window.blamed))));
  });
  await see(/^0 of [1-9]\d* on engine B/);
  await whileFrozen("controller", () => inView("The controller does not answer."));
  await page.locator("#stale").waitFor({ state: "hidden" });
  await whileFrozen("blob", async () => {
    // Whether a query needs the blob nodes depends on what is cached, so the page is held here.
    await page.route((url) => url.pathname === "/", () => {});
    await see("No blob node is up.");
    await see("The cluster has not answered in time.", "#stale").finally(() => page.unrouteAll({ behavior: "ignoreErrors" }));
  });
  await whileFrozen("catalog", () => see("The catalog does not answer"));
  signal("SIGKILL", "engine-a");
  await see("No engine-a node is up. Writes");
  await see("engine-a-2 (down)", "#nodes");
  await picture("incident");
  signal("SIGKILL", "proxy");
  await see("No proxy node is up.");
});
