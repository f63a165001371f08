// Where is each part of the graph, and what crosses between machines?

import { $, ask, colour, el, link, picture, pointer, withTip } from "./dom.js";
import { byName, bytes, most, plural, some, span, sum } from "./format.js";

const PARTS_SHOWN = 8;
/** The most rows of the traffic matrix. Beyond it a row stands for several machines, and a click opens it. */
const SIDE = 64;
const MATRIX_PIXELS = 310;

let [shownKey, plans] = [null, []];

/** Renumbers a plan's machines in order of name. */
function sorted(plan) {
  const machines = plan.machines.toSorted(byName);
  const ranks = new Map(machines.map((name, at) => [name, at]));
  const rank = (at) => ranks.get(plan.machines[at]);
  const parts = plan.parts.map((part) => ({ ...part, homes: new Map(part.homes.map(([at, on]) => [rank(at), on])) }));
  return { ...plan, machines, parts, traffic: plan.traffic.map(([from, to, size]) => [rank(from), rank(to), size]) };
}

/** Variables that live on the same tasks share a row. The widest rows come first. */
function partRows({ parts }) {
  const merged = new Map();
  for (const { variable, operations, homes } of parts) {
    const tasks = [...homes.values()].flat();
    const key = JSON.stringify([!variable, tasks]);
    if (!merged.has(key)) merged.set(key, { isVariable: !!variable, homes, tasks, items: [] });
    const row = merged.get(key);
    row.items = row.items.concat(variable ? [variable] : operations);
  }
  const weight = (row) => row.tasks.length * 1e6 + row.items.length;
  return [...merged.values()].sort((a, b) => weight(b) - weight(a));
}

function strip({ homes, isVariable }, machines) {
  const fullest = most([...homes.values()].map((tasks) => tasks.length));
  const canvas = picture(16, (pen, width) => {
    const [pitch, empty, full] = [width / machines.length, colour("well"), colour(isVariable ? "teal" : "blue")];
    machines.forEach((_, at) => {
      const tasks = homes.get(at)?.length;
      Object.assign(pen, { fillStyle: tasks ? full : empty, globalAlpha: tasks ? 0.4 + (0.6 * tasks) / fullest : 1 });
      pen.fillRect(at * pitch, 0, pitch > 3 ? pitch - 1 : Math.max(pitch, tasks ? 2 : 0), 16);
    });
  });
  return withTip(canvas, (x) => {
    const at = Math.floor(x * machines.length);
    return `${machines[at]}\n${some(homes.get(at) ?? ["none of it"], 8)}`;
  });
}

function partRow(row, machines) {
  const { isVariable, items, tasks, homes } = row;
  const names = some([...new Set(items.map(([name]) => name))]);
  const title = isVariable ? [names] : [plural(items.length, "operation"), el("span.quiet", ` ${names}`)];
  const where = tasks.length === 1 ? tasks[0] : `${plural(tasks.length, "task")} on ${plural(homes.size, "machine")}`;
  const details = el("details", el("summary.part", el("span", title), el("span.quiet", where), strip(row, machines)));
  const listing = () => [...items.map((item) => item.join("  ")), `on ${some(tasks, 24)}`].join("\n");
  details.addEventListener("toggle", () => details.append(el("pre.scrolls", listing())), { once: true });
  return details;
}

function parts(plan) {
  const [all, box] = [partRows(plan), el("div.parts")];
  const fill = (shown) => {
    const rest = all.length - shown;
    const more = rest > 0 ? [el("p", link(`Show more of the other ${rest}`, () => fill(shown + 100)))] : [];
    box.replaceChildren(...all.slice(0, shown).map((row) => partRow(row, plan.machines)), ...more);
  };
  fill(PARTS_SHOWN);
  const key = ` · variables in green, operations in blue, a cell for each of ${plural(plan.machines.length, "machine")}`;
  const account = el("details", el("summary", "The planner's account"), el("pre", plan.explanation));
  return el("div", el("h3", "Parts of the graph", el("span.quiet", key)), box, account);
}

/** The traffic from the `size` machines that start at `top` to those that start at `left`. */
function matrix(plan, parent, top = 0, left = 0, size = plan.machines.length) {
  const group = Math.ceil(size / SIDE);
  const side = Math.ceil(size / group);
  const cells = new Array(side * side).fill(0);
  for (const [from, to, sent] of plan.traffic) {
    const [row, column] = [from - top, to - left].map((offset) => Math.floor(offset / group));
    if (row >= 0 && row < side && column >= 0 && column < side) cells[row * side + column] += sent;
  }
  const canvas = picture(MATRIX_PIXELS, (pen, width) => {
    const [across, down, fullest] = [width / side, MATRIX_PIXELS / side, most(cells)];
    const [empty, full] = [colour("well"), colour("violet")];
    cells.forEach((sent, at) => {
      Object.assign(pen, { fillStyle: sent ? full : empty, globalAlpha: sent ? 0.2 + 0.8 * Math.sqrt(sent / fullest) : 1 });
      pen.fillRect((at % side) * across, Math.floor(at / side) * down, across - 1, down - 1);
    });
  });
  const cell = (x, y) => [Math.floor(y * side), Math.floor(x * side)];
  const names = (first) => some(plan.machines.slice(first, first + group), 1);
  withTip(canvas, (x, y) => {
    const [row, column] = cell(x, y);
    return `${names(top + row * group)} → ${names(left + column * group)}\n${bytes(cells[row * side + column])} a step`;
  });
  canvas.onclick = (event) => {
    const [row, column] = cell(...pointer(canvas, event));
    if (group > 1) matrix(plan, parent, top + row * group, left + column * group, group);
  };
  const total = `${bytes(sum(cells))} a step, row to column`;
  const back = size < plan.machines.length ? link("← All machines", () => matrix(plan, parent)) : "Planned traffic";
  parent.replaceChildren(el("h3", back, el("span.quiet", ` · ${total}`)), canvas);
  return parent;
}

function show() {
  const plan = plans[$("plan").selectedIndex];
  const nothing = el("p.quiet", "No step is compiled in this workspace just now.");
  $("layout").replaceChildren(plan ? el("div.wide-narrow", parts(plan), matrix(plan, el("div.traffic"))) : nothing);
}

/** Plans are large and rarely change, so they are asked for only when they have. */
export async function showPlacement(workspace) {
  const key = JSON.stringify([workspace?.status.name, workspace?.status.epoch, workspace?.plans]);
  if (key === shownKey) return;
  shownKey = key;
  const answer = workspace ? await ask("plans", { workspace: workspace.status.name }).catch(() => null) : [];
  if (key !== shownKey) return;
  if (!answer) return (shownKey = null);
  plans = answer.map(sorted).sort((a, b) => b.machines.length - a.machines.length);
  const name = (plan) => `Plan ${plan.id}: ${plural(plan.machines.length, "machine")}, ${span(plan.predicted_seconds)} predicted`;
  $("plan").replaceChildren(...plans.map((plan) => el("option", name(plan))));
  $("plan").hidden = !plans.length;
  show();
}

$("plan").onchange = show;
