// Keeps the front page fresh without reloading it, and says so when it cannot.
const PAUSE_MS = 2000;
const STALE_MS = 6000;
const GIVE_UP_MS = 15000;

const stale = document.getElementById("stale");
const freshAt = { "/": new Date(), "/nodes": new Date() };

function inUse(section) {
  const selection = getSelection();
  return (
    (!selection.isCollapsed && selection.containsNode(section, true)) ||
    (section.contains(document.activeElement) && document.activeElement.matches("input, select"))
  );
}

// What a link or a button does, which stays the same when its row moves.
const purpose = ({ form, href }) => (form ? [form.action, ...[...form.querySelectorAll("[type=hidden]")].map((field) => field.value)].join() : href);

// What was typed, chosen or focused outlives the section that it was in.
function replace(old, section) {
  const typed = (within) => [...within.querySelectorAll("input:not([type=hidden]), select")];
  const values = new Map(typed(old).map((field) => [field.name, field.value]));
  const focused = old.contains(document.activeElement) && purpose(document.activeElement);
  const buttons = (within) => [...within.querySelectorAll("button")].map(purpose).join();
  section.classList.toggle("unmoved", buttons(old) !== "" && buttons(old) === buttons(section));
  old.replaceWith(section);
  [...section.querySelectorAll("button, a")].find((control) => purpose(control) === focused)?.focus({ preventScroll: true });
  typed(section).forEach((field) => (field.value = values.get(field.name) ?? field.value));
}

function update(fresh, whole) {
  const part = document.getElementById(fresh.id);
  const sections = [...fresh.children];
  const ids = new Set(sections.map((section) => section.id));
  [...part.children].filter((old) => whole && !ids.has(old.id)).forEach((old) => old.remove());
  sections.forEach((section, place) => {
    const old = document.getElementById(section.id);
    if (!old) {
      part.insertBefore(section, part.children[place] ?? null);
    } else if (old === stale || (whole && (old.id === "alarms" || old.id === "nodes"))) {
      // These have a refresh of their own, which is newer.
    } else if (inUse(old)) {
      old.classList.add("held");
    } else if (old.innerHTML !== section.innerHTML || old.classList.contains("held")) {
      replace(old, section);
    }
  });
}

async function refresh(path) {
  try {
    const response = await fetch(path + location.search, { signal: AbortSignal.timeout(GIVE_UP_MS) });
    if (response.status === 401) return location.reload();
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    [...page.querySelector("main").children].forEach((part) => update(part, path === "/"));
    freshAt[path] = new Date();
  } catch {
    // The notice below appears by itself.
  }
  setTimeout(refresh, PAUSE_MS, path);
}

// The page may load anew within a double click, and then has another row under the pointer.
addEventListener("click", (click) => click.detail > 1 && click.target.closest("td form") && click.preventDefault());

Object.keys(freshAt).forEach((path) => setTimeout(refresh, PAUSE_MS, path));
setInterval(() => {
  const age = (path) => new Date() - freshAt[path];
  const since = `${freshAt["/"].toISOString().slice(11, 19)} UTC`;
  // The two are fetched at different moments, so the proxies are named only if the nodes came well after.
  const silent = age("/nodes") >= STALE_MS;
  stale.hidden = !silent && (age("/") < STALE_MS || age("/") - age("/nodes") < PAUSE_MS * 2);
  const late = document.getElementById("no-storage") ? "The cluster has not answered in time." : "No proxy has answered in time.";
  stale.textContent = silent
    ? `The controller does not answer. This page is as it was at ${since}.`
    : `${late} Apart from the nodes, this page is as it was at ${since}.`;
}, 500);
