// Keeps the front page fresh without reloading it, and says so when it cannot.
const PAUSE_MS = 2000;
const STALE_MS = 6000;
const GIVE_UP_MS = 15000;

const main = document.querySelector("main");
const stale = document.getElementById("stale");
let freshAt = new Date();

function inUse(section) {
  const selection = getSelection();
  return (
    (!selection.isCollapsed && selection.containsNode(section, true)) ||
    (section.contains(document.activeElement) && document.activeElement.matches("input, select"))
  );
}

function update(sections) {
  const ids = new Set(sections.map((section) => section.id));
  [...main.children].filter((old) => !ids.has(old.id)).forEach((old) => old.remove());
  sections.forEach((section, place) => {
    const old = document.getElementById(section.id);
    if (!old) {
      main.insertBefore(section, main.children[place] ?? null);
    } else if (inUse(old)) {
      old.classList.add("held");
    } else if (!old.isEqualNode(section)) {
      old.replaceWith(section);
    }
  });
}

async function refresh() {
  try {
    const response = await fetch("/", { signal: AbortSignal.timeout(GIVE_UP_MS) });
    if (response.status === 401) return location.reload();
    update([...new DOMParser().parseFromString(await response.text(), "text/html").querySelector("main").children]);
    freshAt = new Date();
  } catch {
    // The notice below appears by itself.
  }
  setTimeout(refresh, PAUSE_MS);
}

setTimeout(refresh, PAUSE_MS);
setInterval(() => {
  stale.hidden = new Date() - freshAt < STALE_MS;
  stale.textContent = `The controller does not answer. This page is as it was at ${freshAt.toLocaleTimeString()}.`;
}, 500);
