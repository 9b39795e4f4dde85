const assert = require("node:assert");

require("./browser")(async ({ page, see, signIn }) => {
  await signIn();
  await see("stopped", "#subscriptions");
  assert.match(await page.locator("main .alarm:visible").first().innerText({ timeout: 5000 }), /Subscription s has stopped: .*duplicate key/);
  require("node:child_process").execFileSync("psql", ["-qc", "ALTER SUBSCRIPTION s DISABLE"]);
  await see("disabled", "#subscriptions");
  assert.doesNotMatch(await page.locator("#subscriptions").innerText(), /0 of 0/);
  assert.equal(await page.locator("#stops").count(), 0);
  assert.doesNotMatch(await page.locator("#tables").innerText(), /of 2|subscription/);

  const here = (sql) => require("node:child_process").execFileSync("psql", ["-qc", sql]);
  const there = (sql) => require("node:child_process").execFileSync("psql", ["-p", process.argv[2], "-U", "postgres", "-d", "postgres", "-qAtc", sql]).toString();
  here("DELETE FROM t");
  here("ALTER SUBSCRIPTION s ENABLE");
  await see("following", "#subscriptions");
  const sender = Number(there("SELECT pid FROM pg_stat_replication"));
  assert.ok(sender > 0);
  process.kill(sender, "SIGSTOP");
  await see("Subscription s is over 10 seconds behind its source.", "#stops").finally(() => process.kill(sender, "SIGCONT"));
  await page.locator("#stops").waitFor({ state: "detached" });
  const postmaster = Number(there("SELECT split_part(pg_read_file('postmaster.pid'), E'\\n', 1)"));
  assert.ok(postmaster > 0);
  process.kill(postmaster, "SIGSTOP");
  process.kill(sender, "SIGTERM");
  await see("Subscription s is retrying: ", "#stops").finally(() => process.kill(postmaster, "SIGCONT"));
});
