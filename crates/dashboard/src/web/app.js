// Asks for the overview every two seconds, while the page is in view, and hands it to each section.

import { $, ask, el } from "./dom.js";
import { byName, plural } from "./format.js";
import { showMachines } from "./machines.js";
import { showPlacement } from "./placement.js";
import { showSchedule } from "./schedule.js";
import { showSlowSteps } from "./slow.js";
import { offerTrace } from "./timeline.js";

const REFRESH_MILLISECONDS = 2000;

let overview = null;
let chosen = new URLSearchParams(location.search).get("workspace");

function choose(name) {
  chosen = name;
  history.replaceState(null, "", `?${new URLSearchParams({ workspace: name })}`);
  show();
}

/** The one that was chosen, or else the one with the most going on. */
function workspace() {
  const activity = (it) => it.steps_per_minute + it.status.pending;
  const found = overview.workspaces.find((it) => it.status.name === chosen);
  const fallback = overview.workspaces.toSorted((a, b) => activity(b) - activity(a))[0];
  if (!found && fallback && activity(fallback) > 0) chosen ??= fallback.status.name;
  return found ?? fallback;
}

function showHeader(current) {
  const names = overview.workspaces.map((it) => it.status.name).sort(byName);
  const menu = $("workspace");
  if (JSON.stringify(names) !== JSON.stringify([...menu.options].map((option) => option.value))) {
    menu.replaceChildren(...names.map((name) => el("option", name, { value: name })));
  }
  Object.assign(menu, { hidden: !current, value: current?.status.name });
  const { leader, term, masters, fresh, user } = overview;
  $("leader").textContent = fresh ? `Leader ${leader} · term ${term} · ${plural(masters.length, "master")}` : "";
  $("user").replaceChildren(user ? el("span.badge.idle", user) : "");
  document.title = current ? `${current.status.name} · Stepwise` : "Stepwise";
}

function notice(text, isStale) {
  Object.assign($("notice"), { textContent: text, hidden: !text });
  document.body.classList.toggle("stale", isStale);
}

async function show() {
  const current = workspace();
  showHeader(current);
  offerTrace(current?.status.name);
  if (!overview.fresh) notice("No leader is answering. These are the last figures that this master heard.", true);
  else notice(overview.store_error ? `The checkpoint store is failing: ${overview.store_error}` : "", false);
  // Each section keeps what it has if its own question fails, and asks again next time.
  if (overview.fresh) showPlacement(current);
  if (overview.fresh) showSlowSteps(current?.status.name);
  await Promise.all([showSchedule(overview, current, choose), showMachines(overview.machines, current?.status)]);
}

async function refresh() {
  try {
    overview = await ask("overview");
  } catch (error) {
    const others = overview?.masters.filter((address) => address !== overview.served_by) ?? [];
    const hint = others.length ? ` The other masters are ${others.join(" and ")}.` : "";
    return notice(`The dashboard cannot be reached (${error.message}). Still trying.${hint}`, true);
  }
  await show();
}

$("workspace").onchange = (event) => choose(event.target.value);
for (;;) {
  if (!document.hidden) await refresh().catch(reportError);
  await new Promise((wake) => setTimeout(wake, REFRESH_MILLISECONDS));
}
