const { execSync } = require("node:child_process");
const { chromium } = require("playwright-core");

const site = `http://127.0.0.1:${Number(process.env.PGPORT) + 1}`;

/** Runs a story on the console of the cluster that the PG* variables name. */
module.exports = async (story) => {
  const browser = await chromium.launch({ executablePath: execSync("command -v chromium").toString().trim() });
  const page = await browser.newPage({ viewport: { width: 1280, height: 900 } });
  page.setDefaultTimeout(90000);
  await page.goto(site);
  try {
    await story({
      page,
      site,
      see: (text, within = "body") => page.locator(within).getByText(text).first().waitFor(),
      inView: async (text) => {
        const found = page.getByText(text).first();
        await found.waitFor();
        const uncovered = (element) => {
          const { left, top } = element.getBoundingClientRect();
          return element.contains(document.elementFromPoint(left + 5, top + 5));
        };
        // A refresh may replace the element while it is being measured.
        for (let tries = 0; !(await found.evaluate(uncovered)); tries++) {
          if (tries === 20) throw new Error(`${text} is out of view`);
          await page.waitForTimeout(100);
        }
      },
      press: (name) => page.getByRole("button", { name, exact: true }).first().click(),
      picture: (name) => page.screenshot({ path: `target/console-${name}.png`, fullPage: true }),
      signIn: async (user = process.env.PGUSER, password = process.env.PGPASSWORD) => {
        await page.getByLabel("User").fill(user);
        await page.getByLabel("Password").fill(password);
        await page.getByRole("button", { name: "Sign in" }).click();
      },
    });
    console.log("ok");
  } catch (failure) {
    console.log(failure, await page.locator("body").innerText());
  } finally {
    await browser.close();
  }
};
