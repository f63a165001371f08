// Which machine is down, slow or hot? A tile for each, the few that matter most, and one machine's tasks.

import { $, ask, el, link, rows, withTip } from "./dom.js";
import { byName, bytes, count, most, percent, plural, sum } from "./format.js";

/** Gravest first. */
const CONDITIONS = ["down", "degraded", "slow", "hot", "draining", "up", "spare"];
const LISTED = 6;
const SMALL_TILES_FROM = 120;

let machines = [];
let selected = null;
/** The status of the workspace in view, which has its owners and backups. */
let roles = null;
/** Tiles are kept from one refresh to the next, so that the pointer and the keyboard keep their places. */
const tiles = new Map();
const groups = ["parameter", "compute"].map((kind) => ({ kind, title: el("h3"), box: el(`div.tiles.${kind}`) }));
$("tiles").append(...groups.flatMap(({ title, box }) => [title, box]));

const badge = (condition, text = condition) => el(`span.badge.${condition}`, text);
const perSecond = (number) => `${bytes(number)}/s`;
const matches = (machine) => machine.name.includes($("find").value.trim());

function busy({ busy: share, times_median: times }) {
  return percent(share) + (times >= 1.5 ? ` (${times.toFixed(1)}× median)` : "");
}

function role({ name }) {
  const cover = (all, has) => {
    const it = all?.find(({ machine, hosts }) => machine === name && hosts.length);
    const itself = it?.transfers ? ` (${percent(1 - it.from_backups / it.transfers)} finished itself)` : "";
    return it && `${has} ${it.hosts.join(" and ")}${itself}`;
  };
  const facts = [roles?.owners.includes(name) && "an owner", cover(roles?.spares, "with a spare in"), cover(roles?.backups, "backed up by")];
  return facts.filter(Boolean).map((fact) => `, ${fact}`).join("");
}

function describe(machine) {
  return `${machine.name}: ${machine.condition}${role(machine)}
    ${machine.tasks_up} of ${plural(machine.tasks, "task")} up, busy ${busy(machine)}
    sends ${perSecond(machine.sent_per_second)}, receives ${perSecond(machine.received_per_second)}`;
}

function select(name) {
  selected = name;
  showMachines(machines);
}

function tile(machine, fullest) {
  const { name, condition } = machine;
  if (!tiles.has(name)) tiles.set(name, el("button", { onclick: () => select(selected === name ? null : name) }));
  const button = withTip(tiles.get(name), () => describe(machine));
  button.className = `tile ${condition} ${matches(machine) ? "" : "unmatched"}`;
  Object.assign(button, { ariaLabel: `${name}: ${condition}`, ariaPressed: selected === name });
  button.style.setProperty("--fill", percent(machine[$("measure").value] / (fullest || 1)));
  return button;
}

function showGroup({ kind, title, box }) {
  const [members, measure] = [machines.filter((machine) => machine.kind === kind), $("measure").value];
  const fullest = most(members.map((machine) => machine[measure]));
  const scale = { busy: (share) => `${percent(share)} busy`, shard_bytes: bytes }[measure] ?? perSecond;
  const size = `${plural(members.length, "machine")}, ${plural(sum(members.map((it) => it.tasks)), "task")}`;
  title.replaceChildren(kind[0].toUpperCase() + kind.slice(1), el("span.quiet", ` · ${size} · a full tile is ${scale(fullest)}`));
  title.hidden = !members.length;
  box.classList.toggle("many", machines.length >= SMALL_TILES_FROM);
  const buttons = members.map((machine) => tile(machine, fullest));
  const isSame = buttons.length === box.children.length && buttons.every((it, at) => it === box.children[at]);
  if (!isSame) box.replaceChildren(...buttons);
}

function ranking() {
  const [measure, gravity] = [$("measure").value, (machine) => CONDITIONS.indexOf(machine.condition)];
  const ranked = machines.filter(matches).sort((a, b) => gravity(a) - gravity(b) || b[measure] - a[measure]);
  const amiss = ranked.filter((machine) => gravity(machine) < CONDITIONS.indexOf("up")).length;
  const row = (it) => [
    link(it.name, () => select(it.name)), badge(it.condition), `${it.tasks_up}/${it.tasks}`, busy(it),
    perSecond(it.sent_per_second), bytes(it.shard_bytes),
  ];
  const cells = ranked.slice(0, Math.max(LISTED, Math.min(amiss, 200))).map(row);
  return [amiss ? "Needing attention, then the fullest" : "All is well. The fullest",
    rows(["Machine", "", "Tasks up", "Busy", "Sends", "Shards"], cells)];
}

async function tasksOf(machine) {
  const tasks = await ask("tasks", { machine: machine.name }).catch(() => []);
  const row = (it) => [it.name, badge(it.up ? "up" : "down"), percent(it.busy), bytes(it.shard_bytes), `${it.pid}`];
  return [[link("← All machines", () => select(null)), ` · ${machine.name} at ${machine.address || "no address yet"}${role(machine)}`],
    rows(["Task", "", "Busy", "Shards", "Process"], tasks.map(row))];
}

const [closeupTitle, closeupTable] = [el("h3"), el("table.list")];
$("closeup").append(closeupTitle, el("div.scrolls", closeupTable));

export async function showMachines(latest, status = roles) {
  roles = status;
  machines = latest.toSorted((a, b) => byName(a.name, b.name));
  const tally = CONDITIONS.map((condition) => [condition, machines.filter((it) => it.condition === condition).length]);
  const present = tally.filter(([, many]) => many);
  $("tally").replaceChildren(...present.map(([condition, many]) => badge(condition, `${count(many)} ${condition}`)));
  groups.forEach(showGroup);
  const [wanted, machine] = [selected, machines.find((it) => it.name === selected)];
  const [title, lines] = machine ? await tasksOf(machine) : ranking();
  if (wanted !== selected) return;
  closeupTitle.replaceChildren(...[title].flat());
  closeupTable.replaceChildren(...lines);
}

$("measure").onchange = $("find").oninput = () => select(null);
